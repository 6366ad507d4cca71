# The JVM's archive of loaded classes. A router works without it, but starts more slowly and
# shares less memory with its neighbours.

cache=$root/daemon/target/router.jsa

# The JVM accepts a cache only with the very jars that made it; a copy of them will not do. Dates are left out:
# how ls writes them depends on the wall clock, which may be wrong.
cache_inputs() {
    echo "$JAVA_HOME"
    LC_ALL=C TZ=UTC ls -lni "$JAVA_HOME/release" "$root"/daemon/jvm/* "$daemon_jar" "$root"/daemon/target/lib/*.jar |
        awk '{ print $1, $6, $NF }'
}

cache_is_current() {
    local input
    for input in "$JAVA_HOME/release" "$root"/daemon/jvm/* "$daemon_jar" "$root"/daemon/target/lib/*.jar; do
        [[ $cache.inputs -nt $input ]] || return 1
    done
    [[ $(<"$cache.inputs") == "$(cache_inputs)" ]]
}

# A failure is remembered like a success, so that it is not paid for at every start.
make_cache() {
    cache_is_current && return
    echo "hollowmere: making the start-up cache (once), so that later starts are faster" >&2
    rm -f "${cache%/*}"/*.jsa
    "$root/daemon/jvm/make-cache" "${cache%/*}" "$JAVA_HOME/bin/java" "@$root/daemon/jvm/router.options" \
        "${properties[@]}" -cp "$router_classpath" >"$cache.log" 2>&1 || rm -f "$cache"
    cache_inputs >"$cache.inputs"
}

refresh_cache() {
    [[ ! -w ${cache%/*} ]] || cache_is_current || locked make_cache
}
