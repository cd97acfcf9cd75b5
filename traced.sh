#!/bin/bash
# traced.sh ARGS: a traced full host
mkdir -p /dev/shm/fftrace; rm -f /dev/shm/fftrace/*
while [[ $1 == *=* ]]; do export $1; v="$v $1"; shift; done
echo "==$v $*"; FFTRACE=1 build/bin/farfence bench full-host --duration 3s --no-floor --size 64M --only scans "$@" > /tmp/out 2>&1 &
while ! grep -q 'measuring' /tmp/out && kill -0 $! 2>/dev/null; do sleep 0.1; done
if [ -n "$SW" ]; then ps -eLww -o pid=,tid=,comm=,args= > /tmp/ps; perf record -q -a --switch-events -e dummy -o /tmp/sw.data sleep 1; fi
if [ -n "$PROF" ]; then perf record -q -e cpu-clock -F 20000 -t $(ps -eL -o tid=,comm=,sid= | awk -v c=$PROF '$2==c{print $1}' | while read t; do readlink /proc/$t/exe | grep -q "^$PWD" && echo $t; done | paste -sd,) -o /tmp/prof.data sleep 1.5; fi
wait; tail -1 /tmp/out; python3 trace.py; rmdir /dev/shm/fftrace
[ -z "$SW" ] || perf script -i /tmp/sw.data --show-switch-events -F comm,pid,tid,time 2>/dev/null | python3 switches.py
[ -z "$PROF" ] || perf report -i /tmp/prof.data --sort sym --stdio 2>/dev/null | grep -v '^#' | sed 's/farfence:://g;s/host:://g;s/absl::[a-z0-9_]*:://g;s/container_internal:://g' | awk '{print $1, substr($3,1,34)}' | head -${TOP:-60} | tr -d % | paste -sd';'
