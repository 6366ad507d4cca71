# Installs the Debian packages in scripts/packages.txt whose command or file is missing.

install_packages() {
    local package proof missing=()
    while read -r package proof; do
        [[ -z $package || $package == \#* || -e $proof ]] || PATH=$PATH:/usr/sbin command -v "$proof" >/dev/null ||
            missing+=("$package")
    done <"$root/scripts/packages.txt"
    ((${#missing[@]} > 0)) || return 0

    command -v apt-get >/dev/null || fail "The tests need: ${missing[*]}." "Install them, and run this again."
    echo "Installing what the tests need: ${missing[*]}"
    local as_root=(env DEBIAN_FRONTEND=noninteractive)
    ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
    { "${as_root[@]}" apt-get update -qq && "${as_root[@]}" apt-get install -qq --no-install-recommends "${missing[@]}"; } ||
        fail "Cannot install: ${missing[*]}." "Install them, and run this again."

    # Debian starts the servers that it installs. The tests run their own, on loopback.
    for package in "${missing[@]}"; do
        [[ $package == nginx || $package == ngircd ]] || continue
        { "${as_root[@]}" service "$package" stop && "${as_root[@]}" update-rc.d "$package" disable; } >/dev/null ||
            echo "Cannot switch off the system's $package service; the tests do not need it." >&2
    done
}
