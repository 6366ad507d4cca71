# Shared by ./hollowmere and ./check.

fail() {
    printf 'hollowmere: %s\n%s\n' "$1" "$2" >&2
    exit 1
}

# Reads the JDK's release file, since starting a JVM to ask would double the time of a short command.
is_jdk_25() {
    [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

# Exports JAVA_HOME. HOLLOWMERE_JAVA_HOME, if set, is the only place looked in.
find_jdk() {
    local home homes=("${HOLLOWMERE_JAVA_HOME:-}")
    if [[ -z ${HOLLOWMERE_JAVA_HOME:-} ]]; then
        homes=("${JAVA_HOME:-}" /usr/lib/jvm/* /opt/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home)
        homes+=(~/.sdkman/candidates/java/* ~/.jdks/*)
    fi
    for home in "${homes[@]}"; do
        is_jdk_25 "$home" && export JAVA_HOME=$home && return
    done
    if [[ -z ${HOLLOWMERE_JAVA_HOME:-} ]] && home=$(readlink -f "$(command -v java)") && is_jdk_25 "${home%/bin/java}"; then
        export JAVA_HOME=${home%/bin/java}
        return
    fi
    fail "Cannot find a JDK 25." "Install one (https://adoptium.net, or the package openjdk-25-jdk), or set JAVA_HOME to it."
}
