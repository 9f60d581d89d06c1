#!/bin/sh
# Starts or stops the nodes that hosts/HOST lists, on this machine.
# Usage: control.sh start|stop HOST [ARGUMENTS OF tallyhouse node]
# TALLYHOUSE names the binary, and DATA_ROOT a directory for the nodes' data.
set -eu
[ $# -ge 2 ] || { echo "usage: $0 start|stop HOST [ARGUMENTS]" >&2; exit 2; }
root=$(cd "$(dirname "$0")" && pwd)
action=$1
nodes=$(cat "$root/hosts/$2")
shift 2
for node in $nodes; do
    directory=$root/nodes/$node
    pid=$(cat "$directory/node.pid" 2>/dev/null || echo none)
    grep -qsaF "$directory/node.toml" "/proc/$pid/cmdline" && state=running || state=stopped
    case $action,$state in
    start,stopped)
        nohup "${TALLYHOUSE:-tallyhouse}" node --config "$directory/node.toml" \
            --data-dir "${DATA_ROOT:-$root/nodes}/$node/data" "$@" \
            >>"$directory/node.log" 2>&1 </dev/null &
        echo $! >"$directory/node.pid"
        ;;
    stop,running) kill "$pid" ;;
    start,running | stop,stopped) ;;
    *) echo "the action is $action, expected start or stop" >&2; exit 2 ;;
    esac
done
