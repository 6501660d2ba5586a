"""Makes the disk of one node hang. It needs gcc."""
import subprocess

# While the symbolic link HUNG_DIRECTORY_LINK exists, the selected calls on files below its target block.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int is_hung(int descriptor) {
  char directory[512] = {0}, path[512] = {0}, name[40];
  if (readlink(getenv("HUNG_DIRECTORY_LINK"), directory, 511) <= 0) return 0;
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  return readlink(name, path, 511) > 0 && !strncmp(path, directory, strlen(directory));
}
#define WRAP(type, name, parameters, ...) type name parameters { \
  while (is_hung(descriptor)) usleep(10000); \
  return ((type (*) parameters) dlsym(RTLD_NEXT, #name))(__VA_ARGS__); }
WRAP(int, fsync, (int descriptor), descriptor)
WRAP(int, fdatasync, (int descriptor), descriptor)
WRAP(ssize_t, pwrite64, (int descriptor, const void *data, size_t size, off64_t offset), descriptor, data, size, offset)
WRAP(ssize_t, pread64, (int descriptor, void *data, size_t size, off64_t offset), descriptor, data, size, offset)
"""


def preload_hung_disk_library(cluster, directory):
    """The link is `hung` in `directory`."""
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{directory}/hung_disk.so", "-ldl"], input=LIBRARY_SOURCE, text=True, check=True)
    cluster.environment.update(LD_PRELOAD=f"{directory}/hung_disk.so", HUNG_DIRECTORY_LINK=f"{directory}/hung")
