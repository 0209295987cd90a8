n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n
d() { rm -rf /dev/shm/o; s=$(grep ' vda ' /proc/diskstats); env $1 OUT=/dev/shm/o scripts/bench-profile /var/tmp $2 -- --profile peak --volumes 3000 --rate 75000 --duration 5s --warm-up 2s --read-back 500 --allow-errors ${3---no-floor} >/dev/null 2>&1; echo "$1 $2: $(jq -r 'def m: ./100|round/10; [(.totals.mirror[0]|.per_second,(.latency_us|.p50,.p99,.p999),.send_lag_us.p99|m), "floor", (.totals.floor[0].latency_us.p99//0|m), (.write_stages.stages[]|.stage[:4],(.p50_us,.p99_us|m)), (.totals.mirror[0].timeline|map(.latency_us.p99|m)|join(","))]|join(" ")' /dev/shm/o/report.json) $(echo $s $(grep ' vda ' /proc/diskstats) | awk '{printf "w%dk f%dk", ($28-$8)/1e3,($39-$19)/1e3}')"; }
case $n in
1) STORAGE_TESTS=$(ls -t target/release/deps/twinsite_storage-* | grep -v '\.' | head -1) WARMUP=2s DURATION=8s timeout 110 scripts/bench-large-store /var/tmp 50 30000 2>&1 | grep '^==\|^up\|^all-w\|^stages\|MiB\|twinsite\|panick' | cut -c1-200;;
2) d A=1; d X_SAVES=2; d X_LINK=1; d X_SAVES=1; d A=1 "" "";;
3) RATES=70000,150000 DURATION=4s AGEING=60s timeout 160 scripts/bench-aged /var/tmp 2>&1 | tail -c 1800;;
esac
exit 0
