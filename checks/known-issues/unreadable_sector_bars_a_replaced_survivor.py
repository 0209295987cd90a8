#!/usr/bin/env python3
"""A former survivor is replaced before it returns, and then cannot read one block of its diverged data. It is given no new copy,
also after `--give-up-unsaved`, so its site is not rebuilt when the replacement dies. CONTROL=1 lets it read the block."""
from staging import *

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t len, off64_t at) {
  ssize_t got = syscall(SYS_pread64, fd, buffer, len, at);
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (got <= 0 || readlink(link, path, 4095) < 0 || strstr(path, "/diverged/") || !strstr(strrchr(path, '/'), "data")) return got;
  for (long offset = 0; offset + 4 <= got; offset += 4096)
    if (!memcmp((char *)buffer + offset, "BAD.", 4)) { errno = EIO; return -1; }
  return got;
}"""


def stage():
    lab = Lab("--repair-after", "6s")
    lab.make(size="64MiB")
    lab.lab("add-node", "--site", "a")
    lab.lab("cut", "a", "b")
    assert put(lab, "a", "good") and put(lab, "a", "good" if CONTROL else "BAD", off=8192)
    time.sleep(6)
    lab.lab("kill", "a")
    lab.lab("heal")
    time.sleep(1)
    lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss")
    lab.lab("start", "a-node-1")
    assert until(lambda: "a-node-1" in members(lab), 40, .5)
    start_with_shim(lab, "a-node-0", SHIM)
    time.sleep(12)
    lab.ts("group", "diverged", "g", "--give-up-unsaved", check=False)
    lab.lab("kill", "a-node-1")
    is_back = bool(until(lambda: "a-node-0" in members(lab), 30, .5))
    return not is_back, "site a is back in sync on a-node-0: %s" % is_back


main(stage)
