#!/usr/bin/env bash
# Temporary. Usage: [VARIABLE=VALUE...] trace_run.sh OPTIONS_OF_BENCH_REAL...
directory=$(mktemp -d /dev/shm/trace.XXXX)
[ -n "$NO_TRACE" ] || export REMORA_TRACE=$directory
/usr/bin/python3 -m bench.real --output-directory "$directory/out" --repetitions 1 "$@" >"$directory/log" 2>&1 || tail -n 2 "$directory/log" | cut -c1-200
get() { grep -F "  \`" "$directory/log" | grep -F "$1" | sed 's/.*: //' | paste -sd/; }
echo "w99 b/d/a $(get 'database, write p99 ') p50 $(get 'database, write p50') p999 $(get 'database, write p99.9') max $(get 'database, write max') r99 $(get 'database, read p99') floor $(get 'floor, write p99 ') late $(get 'database, generator late') cpu $(get 'CPU per write') steal $(get steal) MiB/s $(get "database's relocation") nb $(get 'neighbours, write p99 during') pause $(get "database's pause")"
grep -hE '\| (io[0-9]|disk) ' "$directory"/out/*.threads.md | awk -F'|' '$4 > .05 {split($2, w, " "); printf "%s%s%s%.2f,%dk", substr(w[1], 1, 1), substr(w[2], 1, 1), $3, $4, $6 / 1000; printf "; "} END {print ""}'
[ -z "$KEEP" ] || { rm -rf "$KEEP"; mv "$directory" "$KEEP"; exit; }
/usr/bin/python3 bench/real/trace_report.py "$directory" before during
/usr/bin/python3 bench/real/trace_report.py "$directory" during after
rm -rf "$directory"
