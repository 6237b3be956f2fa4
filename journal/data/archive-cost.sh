#!/bin/bash
# One run of archive.md's measurement, as root. Usage: archive-cost.sh PROGRAM true|false [flags of lab run]
# With false there is no archiver, and the run is interrupted once its load has ended.
program=$1 archive=$2 dir=$(mktemp -d)
shift 2
cat >"$dir/scenario.json" <<END
{"seconds": 26, "clients": 3000, "rate": 60000, "keys": 2000000, "value_bytes": 1024, "mix": {"put": 1}, "watchers": 0, "archive": $archive,
 "faults": [{"at_s": 4, "for_s": 22, "kind": "cpu", "amount": 5, "target": "follower", "count": 2}]}
END
"$program" lab run "$dir/scenario.json" --logs "$dir/logs" "$@" >"$dir/out" 2>&1 &
lab=$!
while [ "$archive" = false ] && kill -0 $lab 2>/dev/null; do
	grep -q 'waiting for every replica' "$dir/out" && kill $lab && break
	sleep 0.3
done
wait $lab
[ "$archive" = false ] || sed -E 's/^time=.{11}//; s/level=INFO msg=//' "$dir/logs/archiver.log" | cut -c1-110 | head -8
grep -E 'starting an|an archive of|violations|answered,|^steadyhand:' "$dir/out" | grep -v '^{' | cut -c1-160
awk '/ leads,/ {printf "%s ", $6} END {print "ms: each second'\''s p99"}' "$dir/out"
awk '/ leads,/ && $2 > 6 {print $6}' "$dir/out" | sort -g | awk '{v[NR] = $1} END {print "from second 7: worst " v[NR] ", median p99 " v[int((NR + 1) / 2)]}'
rm -rf "$dir"
