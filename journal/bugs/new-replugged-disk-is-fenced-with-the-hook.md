# With libvirt's hook, a disk that is plugged in again can still be fenced

**Found by** an independent test of clients.

**How it showed.** A disk was unplugged, written by a tool and plugged in again. Its writes got `EIO` if its last write had failed, or if it had been idle since its gateway restarted.

**Cause, as read.** The process's record is dropped only on a farewell. A connection whose last write has failed makes none, although QEMU sends `NBD_CMD_DISC`. The idle disk has no connection to make one by.

**Open.** No fix has been tried. `replugged_disk_is_fenced` shows only the case without the hook.
