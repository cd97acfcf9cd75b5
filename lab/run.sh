#!/bin/bash
# run.sh VARIANTS OPTIONS..
v=$1; shift
timeout -s INT ${LIMIT:-70} /tmp/taillab-turns "$v" build/bin/farfence bench full-host --no-floor --json --size 64M --job-size 128M "$@"
