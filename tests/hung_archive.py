"""An archive that hangs during a move, and is mounted again."""

import json

from local_network import check_equal
from running_network import compile_library

# Blocks each open of a path that contains the text of the file $HANG_FILE, as a hard mount does.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
  char text[64];
  FILE *file = strstr(path, "/archive/") ? fopen(getenv("HANG_FILE"), "r") : NULL;
  int is_hung = file && fgets(text, sizeof text, file) && strstr(path, text);
  if (file) fclose(file);
  while (is_hung) pause();
  return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def get_archive_error(network):
    status = json.loads(network.run_process("status", "--json").stdout)
    storage = status["replicas"][0]["storage"]
    check_equal("whether replica 1 answers", storage is not None, True)
    return storage["archive_error"]


def hang_during_move(network, monkeypatch, tmp_path):
    """Return a function that tells whether a chunk was archived after the repair."""
    library, hang_file = tmp_path / "hang.so", tmp_path / "hang"
    compile_library(LIBRARY_SOURCE, library)
    path = network.get_config_path("replicas/1")
    path.write_text('archive_directory = "archive"\n' + path.read_text())
    network.set_option("replicas/1", "local_history_batches", "2")
    network.stop_node("replicas/1")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("HANG_FILE", str(hang_file))
        network.start_nodes("replicas/1")
    archive = path.with_name("archive")
    network.wait_for_check(lambda: check_equal("archived", any(archive.glob("*.chunk")), True))

    hang_file.write_text(".chunk")
    network.wait_for_batches(10)
    hang_file.write_text("/archive/")
    network.wait_for_check(lambda: check_equal("hung", bool(get_archive_error(network)), True))
    chunk_count = len(list(archive.glob("*.chunk")))
    hang_file.unlink()
    return lambda: len(list(archive.glob("*.chunk"))) > chunk_count
