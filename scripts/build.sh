# The launcher's build. Hundreds of launchers may start at once, so looking is cheap and building is under a lock.

daemon_jar=$root/daemon/target/hollowmere-daemon.jar
daemon_classpath="$daemon_jar:$root/daemon/target/lib/*"
built=$root/daemon/target/sources.checksum

properties=("-Dhollowmere.home=$root")
use_native() {
    properties+=("-Dhollowmere.libsodium=$root/core/target/native/$1")
    properties+=("-Dorg.sqlite.lib.path=$root/daemon/target/native/org/sqlite/native/$2")
    properties+=("-Dorg.sqlite.tmpdir=$root/daemon/target/native") # The driver deletes old copies of its library there.
}
case $OSTYPE-$HOSTTYPE in # Elsewhere, the system's own libsodium is used.
    linux-gnu*-x86_64) use_native linux64/libsodium.so Linux/x86_64 ;;
    linux-gnu*-aarch64) use_native arm64/libsodium.so Linux/aarch64 ;;
    darwin*-a*64) use_native mac_arm/libsodium.dylib Mac/aarch64 ;;
esac

# Runs a command in one launcher at a time. Where there is no flock(1), launchers are trusted not to race.
locked() (
    exec 9<"$root/pom.xml"
    if command -v flock >/dev/null; then flock 9; fi
    "$@" 9<&-
)

sources_checksum() (
    cd "$root"
    find pom.xml ./*/pom.xml ./*/src/main -type f -print0 | LC_ALL=C sort -z | xargs -0 cksum | cksum
)

looks_built() {
    [[ -f $built && -f $daemon_jar ]] &&
        [[ -z $(find "$root"/pom.xml "$root"/*/pom.xml "$root"/*/src/main -newer "$built" -print -quit) ]]
}

# A copy of a built tree has new times but the same content, and may be on a machine that cannot build.
build() {
    looks_built && return
    mkdir -p "${built%/*}"
    sources_checksum >"$built.new"
    if ! [[ -f $daemon_jar ]] || ! cmp -s "$built.new" "$built"; then
        command -v mvn >/dev/null || fail "Cannot find Maven, which builds Hollowmere." "Install the package maven."
        echo "hollowmere: building (the first time, this downloads libraries and takes a minute or two)" >&2
        rm -f "$built"
        (cd "$root" && mvn --batch-mode --quiet -Dstyle.color=never -Dmaven.test.skip package) >&2 </dev/null ||
            fail "The build failed." "Maven's messages are above."
    fi
    mv "$built.new" "$built"
}

build_if_stale() {
    looks_built || locked build
}
