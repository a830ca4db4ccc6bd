"""With `--json`, standard error holds only the error object, also if the command takes long."""

import signal
import subprocess
import time

from running_network import KAIRN


def test_long_audit_writes_no_progress_with_json(network):
    network.wait_for_batches(2)
    replicas = [network._processes[replica] for replica in network.replicas]
    for replica in replicas:
        replica.send_signal(signal.SIGSTOP)
    command = [KAIRN, "audit", "--json", "--as=auditor", "--timeout-ms=60000"]
    with subprocess.Popen(
        command, cwd=network.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        # The first line of progress is due after 2 s.
        time.sleep(3)
        for replica in replicas:
            replica.send_signal(signal.SIGCONT)
        _, error_text = process.communicate()
    assert (process.returncode, error_text) == (0, "")
