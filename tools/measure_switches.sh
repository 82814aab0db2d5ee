#!/bin/bash
# Temporary. usage: measure_switches.sh DIRECTORY TOGGLE_SECONDS WINDOW_SECONDS BENCH_ARGUMENTS...
sync; d=$1; T=$2; W=$3; shift 3; R=$(dirname $0)/..; B=$R/build/release/bin/subspace-bench; mkdir -p $d
export SUBSPACE_SWITCHES=$d/switches; truncate -s 65536 $SUBSPACE_SWITCHES
sed "s/^duration_s = .*/duration_s = $((T+2*W))\nphases = [{at_s=0,name=\"toggled\"},{at_s=$T,name=\"a\"},{at_s=$((T+W)),name=\"b\"}]/" $R/scenarios/steady.toml > $d/s.toml
timeout -s INT 330 $B run $d/s.toml --no-check --data-directory $d/data --report $d/r.json "$@" > $d/log 2>&1 &
until grep -qs "^ *0 s:" $d/log || ! kill -0 $!; do sleep 0.2; done
toggle() { python3 $R/tools/toggle_switches.py $d/data "$@"; }
toggle $((T-3)) 0=1,1=1,7=2 7=2 0=0 6=300 7=8 9=1 4=15 5=1 10=1,11=1 12=1 12=1,6=300
toggle $((W-1)) 0=0 | tail -1
toggle $W 12=1 | tail -1
wait; rm -rf $d/data
python3 - $d/r.json <<'P'
import json,sys
for w in json.load(open(sys.argv[1]))['phases'].values():
    print(*[f"{k[-8:]} {v['p50']:.0f}/{v['p99']:.1f}" for k,v in w['latency_ms'].items() if v['count']])
P
