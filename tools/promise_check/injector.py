"""What the faults share. The sequences of the `*_faults` modules run concurrently."""

import itertools
import random
import time
from collections.abc import Callable
from pathlib import Path

from .network import get_node_id
from .recorder import Recorder
from .workload import Workload


def list_links_between(first: list[str], second: list[str]) -> list[tuple[str, str]]:
    return [*itertools.product(first, second), *itertools.product(second, first)]


class Injector:
    """The state of one thread's sequence of faults."""

    def __init__(self, recorder: Recorder, generator: random.Random) -> None:
        self.recorder, self.generator = recorder, generator
        self.network, self.record = recorder.network, recorder.record

    def sleep_randomly(self) -> None:
        time.sleep(self.generator.uniform(1.0, 2.5))

    def create_workload(self, name: str) -> Workload:
        """Return a workload whose trade ids no other has."""
        return Workload(self.recorder, 0, f"{name}-{self.generator.getrandbits(32):x}")

    def flip_bit(self, path: Path) -> None:
        if content := bytearray(path.read_bytes()):
            # A log segment ends with preallocated zeros.
            offset = self.generator.randrange(max(1, len(content.rstrip(b"\0"))))
            content[offset] ^= 1 << self.generator.randrange(8)
            path.write_bytes(content)
            self.recorder.print_step(f"flipped a bit at offset {offset} of {path}")

    def list_replicas(self) -> list[str]:
        """Return the leader, if there is one, and then the others in a random order."""
        leaders = {status["leader"] for status in self.network.list_statuses()}
        replicas = self.generator.sample(self.network.replicas, len(self.network.replicas))
        return sorted(replicas, key=lambda node: get_node_id(node) not in leaders)


# Injects one fault, and repairs it by its runbook.
Fault = Callable[[Injector], None]
