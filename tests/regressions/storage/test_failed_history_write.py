"""A background write of the history fails during a pause, and the disk then has free space again."""

from running_network import compile_library

REPLICA = "replicas/1"
# While the file $FULL_FILE exists, each creation of a history file fails, as on a slow and full disk.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
  if ((flags & O_CREAT) && strstr(path, "/history/") && access(getenv("FULL_FILE"), F_OK) == 0) {
    sleep(2);
    unlink(getenv("FULL_FILE"));
    errno = ENOSPC;
    return -1;
  }
  return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def test_replica_exits_after_a_failed_history_write(network, monkeypatch, tmp_path):
    library, full_file = tmp_path / "full.so", tmp_path / "full"
    compile_library(LIBRARY_SOURCE, library)
    # Without a later snapshot, the starting replica writes the history from the log.
    network.wait_for_snapshots()
    network.kill_nodes()
    for replica in network.replicas:
        network.set_option(replica, "snapshot_interval_batches", "1000")
    network.start_nodes(*network.replicas)
    network.wait_for_replicas(3)
    network.stop_node(REPLICA)
    network.wait_for_batches(2)
    network.run_command("operator", "pause")
    full_file.touch()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("FULL_FILE", str(full_file))
        network.start_nodes(REPLICA)
    network.wait_for_failure(REPLICA, "No space left on device")
