# shellcheck shell=bash
# Starts a lab in ./lab for the manual's examples, and defines the words that they use.
#
#   . scripts/drill.sh [FLAGS OF `twinsite lab up`]      in bash, at the top of the repository

scripts/try lab "$@" >/dev/null || return
export PATH=$PWD/target/release:$PATH

# Every command goes to the lab, so an example reads as it does in a real deployment.
twinsite() { command twinsite "$@" --lab lab; }

# gateway SITE: the TCP address of that site's gateway.
gateway() { jq -r ".processes[] | select(.name == \"$1-gateway-0\").${2:-nbd}" lab/lab.json; }

# uri SITE VOLUME: the volume on the Unix socket of that site's gateway.
uri() { echo "nbd+unix:///$2?socket=$(gateway "$1" nbd_socket)"; }

# at SITE 'write -P 1' [VOLUME]: writes, or reads and checks, a pattern in the first MiB, over TCP.
at() { qemu-io -f raw -c "$2 0 1M" "nbd://$(gateway "$1")/${3:-disk0}"; }

# guest SITE 'write -P 1': the same on the Unix socket, where each call is a newly started guest.
guest() { qemu-io -f raw -c "$2 0 1M" "$(uri "$1" disk0)"; }
