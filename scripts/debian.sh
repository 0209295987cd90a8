# Shared by the other scripts.

# Installs the Debian package of each COMMAND:PACKAGE whose command is missing.
install_missing() {
    local need packages=() as_root=()
    for need in "$@"; do
        PATH=$PATH:/usr/sbin:/sbin command -v "${need%:*}" >/dev/null || packages+=("${need##*:}")
    done
    [ ${#packages[@]} -gt 0 ] || return 0
    [ "$(id -u)" = 0 ] || as_root=(sudo)
    if ! command -v apt-get >/dev/null || ! command -v "${as_root[0]:-true}" >/dev/null; then
        echo "Please install these packages, then run this again: ${packages[*]}" >&2
        return 1
    fi
    echo "Installing ${packages[*]}"
    "${as_root[@]}" apt-get update -q
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -q -y --no-install-recommends "${packages[@]}"
}

# For a package that would start a service: if COMMAND is missing, unpacks PACKAGE in target/tools.
unpack_missing() {
    local name=${1%%:*} package=${1#*:} tools=$PWD/target/tools
    if command -v "$name" >/dev/null || [ -x "$tools/usr/bin/$name" ]; then return 0; fi
    mkdir -p "$tools"
    if ! (cd "$tools" && apt-get download -q "$package"); then
        $([ "$(id -u)" = 0 ] || echo sudo) apt-get update -q
        (cd "$tools" && apt-get download -q "$package")
    fi
    dpkg-deb --extract "$tools/$package"_*.deb "$tools"
    rm "$tools/$package"_*.deb
}
