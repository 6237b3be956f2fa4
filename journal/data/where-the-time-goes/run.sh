#!/bin/bash
# One machine's part in one run: run.sh ROLE NUMBER NAME PROGRAM SCENARIO FOLDER [faults|profile]
# REPLICAS and GENERATORS list the hosts. LOGS takes the results. Each generator serves RECORDS, read-only, on port 8000.
# PROGRAM-load is the generator, built with generator-account.patch. BIND and DEVICE are this machine's.
role=$1 n=$2 name=$3 program=$4 scenario=$5 folder=$6/$3 mode=$7
here=$(dirname "$0") logs=$LOGS/$name live=/dev/shm/$name-$role$n
read -ra replicas <<<"$REPLICAS"; read -ra generators <<<"$GENERATORS"
for i in "${!replicas[@]}"; do urls+=,http://${replicas[i]}:2379 peers+=,r$((i+1))=http://${replicas[i]}:2380; done
common=(--endpoints "${urls:1}" --prefix "/$name/" --parts ${#generators[@]})
mkdir -p "$logs" "$live"

await_generators() {
	for host in "${generators[@]}"; do until curl -sfo /dev/null "http://$host:8000/$name.done"; do sleep 1; done; done
}
probe() {
	python3 "$here/probe.py" echo "$BIND" "$(tr ' ' '\n' <<<"$REPLICAS" | grep -vx "$self" | paste -sd,)" > "$live/$role$n.echo" & started+=($!)
	python3 "$here/probe.py" sample "$@" > "$live/$role$n.samples" & started+=($!)
}
finish() {
	kill "${started[@]}"; wait
	for f in "$live"/*; do xz -2 -T0 < "$f" > "$logs/$(basename "$f").xz"; done
	rm -rf "$live" "$folder"
}
trap finish EXIT

case $role in
replica)
	self=${replicas[n-1]}
	serve=("$program" serve --name "r$n" --data-dir "$folder" --initial-cluster "${peers:1}" --enable-pprof
		--listen-client-urls "http://$BIND:2379" --advertise-client-urls "http://$self:2379"
		--listen-peer-urls "http://$BIND:2380" --initial-advertise-peer-urls "http://$self:2380" $SERVE_FLAGS)
	[ "$mode" = faults ] && serve=("$program" lab replica "$scenario" "${common[@]}" --self "http://$self:2379" --device "$DEVICE" -- "${serve[@]}")
	"${serve[@]}" > "$live/$role$n.log" 2>&1 & started+=($!)
	probe "serve --name r$n" "http://127.0.0.${LOOPBACK:-1}:2379/metrics"
	if [ "$mode" = profile ]; then
		while sleep 5; do curl -so "$live/$role$n.$(date +%s).pprof" "http://127.0.0.${LOOPBACK:-1}:2379/debug/pprof/profile?seconds=5"; done & started+=($!)
	fi
	await_generators
	grep -h 'lab: +' "$live/$role$n.log" | cut -c1-90
	;;
generator)
	probe "lab load $scenario --part $n"
	"$program-load" lab load "$scenario" --part "$n" "${common[@]}" --record "$RECORDS/$name.rec" > "$live/$role$n.log" 2> "$live/$role$n.calls"
	touch "$RECORDS/$name.done"
	tail -1 "$live/$role$n.log" | cut -c1-330
	;;
checker)
	trap - EXIT; rmdir "$live"
	await_generators
	mkdir -p "$folder"
	for host in "${generators[@]}"; do curl -so "$folder/$host.rec" "http://$host:8000/$name.rec" & done; wait
	(flock 9; "$program" lab check --exclusive $([ "$mode" = faults ] && echo --faults) "$folder"/*.rec && rm -r "$folder") 9> "$6/lock" > "$logs/check.log" 2>&1 &
	;;
esac
