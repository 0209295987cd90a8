//! Real programs on volumes: Debian's kernel, ext4, PostgreSQL and systemd, in guests that QEMU emulates.

mod database;
mod file_system;
mod guest;
mod holders;
mod image;
mod libvirt;
mod monitor;
mod multipath;
mod nvme;
mod package;
