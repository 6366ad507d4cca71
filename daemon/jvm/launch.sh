# shellcheck shell=bash
# How the JVM of every router and command is started: by ./hollowmere, by a package's launcher, and so by a benchmark.
# The caller has put router.options, the class path and its own properties into the array `options`.

# Sets `libraries` to the class path of a directory's jars. A router's come first, since the JVM keeps the index of each
# jar that it looks in, and all of them take 30 ms and 2 MB.
find_libraries() {
    printf -v libraries '%s:' "$1"/{hollowmere-,hppc,picocli,slf4j-,jackson-}*.jar
    libraries+="$1/*"
}

# add_options_for JVM_DIRECTORY CACHE_DIRECTORY COMMAND ARGUMENT...
add_options_for() {
    local jvm=$1 cache=$2/router.jsa
    shift 2
    case ${1:-}-$OSTYPE in
        router-linux*) options+=("@$jvm/daemon.options") ;;
        *) options+=("@$jvm/command.options") ;;
    esac
    case ${1:-} in
        tip) options+=("@$jvm/source.options") ;;
        share | get) options+=("@$jvm/share.options") ;;
    esac

    [[ ${1:-} != bridge && " $*" != *" --bridge"* ]] || cache=${cache%/*}/bridge.jsa
    [[ ! -f $cache ]] || options+=("-XX:SharedArchiveFile=$cache" "@$jvm/cache.options")

    # The JDK would open every jar in search of another.
    [[ $OSTYPE != linux* ]] || options+=(-Djava.nio.channels.spi.SelectorProvider=sun.nio.ch.EPollSelectorProvider)

    ulimit -c 0 # Its memory holds keys.
    if [[ -w /proc/$$/coredump_filter ]]; then # That limit does not bind a crash handler that reads the dump from a pipe.
        echo 0 >/proc/$$/coredump_filter
        options+=(-XX:-DumpPrivateMappingsInCore -XX:-DumpSharedMappingsInCore)
    fi
}

# become_jvm JAVA MAIN_CLASS ARGUMENT...
become_jvm() {
    local java=$1 extra
    shift

    # In the C locale, which is also what one that is not installed gives, the JVM replaces all that is not ASCII in its
    # arguments and prompts. `locale` then names ASCII, or complains.
    case $(locale charmap 2>&1) in
        ANSI_X3.4-1968 | US-ASCII | *' '*) export LC_ALL=C.UTF-8 ;;
    esac

    read -ra extra <<<"${HOLLOWMERE_JAVA_OPTS:-}"
    export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-1}
    exec "$java" "${options[@]}" ${extra[@]+"${extra[@]}"} "$@"
}
