#!/bin/sh
# Starts or stops the nodes that hosts/HOST lists, on this machine.
# Usage: control.sh start|stop HOST [ARGUMENTS OF tallyhouse node]
# TALLYHOUSE names the binary, and DATA_ROOT a directory for the nodes' data.
set -eu
[ $# -ge 2 ] || { echo "usage: $0 start|stop HOST [ARGUMENTS]" >&2; exit 2; }
root=$(dirname "$(readlink -f "$0")")
action=$1
nodes=$(cat "$root/hosts/$2")
# Concurrent commands would overwrite each other's process ids.
exec 9<"$root/hosts/$2"
flock 9
shift 2

select_node() {
    directory=$root/nodes/$1
    pid=$(cat "$directory/node.pid" 2>/dev/null || echo none)
}

# Recovers the process id of a running node whose node.pid is missing or wrong.
find_node_process() {
    is_running && return
    for path in $(grep -lsxzF -e --config /proc/[0-9]*/cmdline); do
        process=${path%/cmdline}
        config=$(tr '\0' '\n' 2>/dev/null <"$path" | sed -n '2{/^node$/!q};3{/^--config$/!q};4{p;q}')
        [ "$process/root$config" -ef "$directory/node.toml" ] || continue
        pid=${process#/proc/}
        echo "$pid" >"$directory/node.pid" || exit 1
        return
    done
    return 1
}

# Compares files and not paths, because the node may have been started through another path.
is_running() {
    config=$(tr '\0' '\n' 2>/dev/null <"/proc/$pid/cmdline" | sed -n '/^--config$/{n;p;q}')
    [ "$config" -ef "$directory/node.toml" ] || [ "/proc/$pid/fd/2" -ef "$directory/node.log" ]
}

# A process loses its command line before its last thread has closed its ports.
has_exited() {
    ! grep -qs '^State:[[:space:]]*[^[:space:]ZX]' "/proc/$pid"/task/*/status
}

# Usage: list_process_tree PID
list_process_tree() {
    echo "$1"
    children=$(cat "/proc/$1"/task/*/children 2>/dev/null) || true
    for child in $children; do
        list_process_tree "$child"
    done
}

# TALLYHOUSE may be a wrapper that runs the node as its child, which is then the one to stop.
record_listening_process() {
    sockets=$(awk '$4 == "0A" { print "socket:[" $10 "]" }' /proc/net/tcp*)
    [ -n "$sockets" ] || return 1
    for process in $(list_process_tree "$pid"); do
        readlink "/proc/$process"/fd/* | grep -qxF "$sockets" || continue
        [ "$process" = "$pid" ] || echo "$process" >"$directory/node.pid"
        return 0
    done
    return 1
}

has_started_or_exited() {
    has_exited || record_listening_process
}

# Usage: wait_until SECONDS CONDITION
wait_until() {
    deadline=$(($(date +%s) + $1))
    until "$2"; do
        [ "$(date +%s)" -lt "$deadline" ] || return 1
        sleep 0.1
    done
}

report_failure() {
    echo "node $node $1; $directory/node.log ends with: $(tail -n 1 "$directory/node.log")" >&2
    exit_code=1
}

exit_code=0
case $action in
start)
    for node in $nodes; do
        select_node "$node"
        find_node_process && continue
        nohup "${TALLYHOUSE:-tallyhouse}" node --config "$directory/node.toml" \
            --data-dir "${DATA_ROOT:-$root/nodes}/$node/data" "$@" \
            >>"$directory/node.log" 2>&1 </dev/null 9<&- &
        echo $! >"$directory/node.pid"
    done
    for node in $nodes; do
        select_node "$node"
        wait_until 600 has_started_or_exited || report_failure "does not listen after 600 s"
    done
    # A node opens its chain and its other ports just after the first.
    sleep 1
    for node in $nodes; do
        select_node "$node"
        is_running || report_failure "has exited"
    done
    ;;
stop)
    running_nodes=
    for node in $nodes; do
        select_node "$node"
        find_node_process || continue
        running_nodes="$running_nodes $node"
        { kill "$pid" && kill -CONT "$pid"; } || has_exited
    done
    for node in $running_nodes; do
        select_node "$node"
        wait_until 10 has_exited || kill -KILL "$pid" || has_exited
        wait_until 60 has_exited || report_failure "has not exited 60 s after SIGKILL"
    done
    ;;
*) echo "the action is $action, expected start or stop" >&2; exit 2 ;;
esac
exit "$exit_code"
