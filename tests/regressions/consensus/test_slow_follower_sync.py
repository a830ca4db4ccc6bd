"""One follower has failed, and a sync on the other takes longer than the usual timeout of an append."""

from running_network import compile_library

SETTLEMENT_TIMEOUT_SECONDS = 120
# The length of the file $DELAY_FILE is the delay of each sync, in milliseconds.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static int delay_sync(const char *name, int descriptor) {
  struct stat status;
  if (stat(getenv("DELAY_FILE"), &status) == 0) usleep(status.st_size * 1000);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(descriptor);
}
int fsync(int descriptor) { return delay_sync("fsync", descriptor); }
int fdatasync(int descriptor) { return delay_sync("fdatasync", descriptor); }
"""


def check_settlement(network, monkeypatch, delay_ms):
    library = network.directory / "slow.so"
    compile_library(LIBRARY_SOURCE, library)
    network.crash_nodes(*network.replicas)
    delay_paths = {it: network.get_config_path(it).with_name("delay") for it in network.replicas}
    for replica, path in delay_paths.items():
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("DELAY_FILE", str(path))
            network.start_nodes(replica)
    network.wait_for_replicas(3)
    network.wait_for_batches(1)
    leader = f"replicas/{network.wait_for_leader()}"
    slow_follower, failed_follower = [it for it in network.replicas if it != leader]

    network.crash_nodes(failed_follower)
    delay_paths[slow_follower].write_bytes(bytes(delay_ms))
    network.wait_for_batches(1, SETTLEMENT_TIMEOUT_SECONDS)


def test_settles_with_syncs_above_the_append_timeout(network, monkeypatch):
    check_settlement(network, monkeypatch, delay_ms=3500)
