n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n
p() { d=$1; e=$2; l=$3; shift 3; rm -rf /dev/shm/tr /dev/shm/o; s=$(grep ' vda ' /proc/diskstats); env $e X_TRACE=/dev/shm/tr OUT=/dev/shm/o scripts/bench-profile $d $l -- --profile peak --volumes 3000 --duration 6s --warm-up 2s --read-back 500 --allow-errors "$@" >/dev/null 2>&1; echo "$d $e $l: $(python3 exp/t.py 2>&1 | tail -1) $(echo $s $(grep ' vda ' /proc/diskstats) | awk '{printf "r%dk w%dk %dMB f%dk %dms", ($24-$4)/1e3,($28-$8)/1e3,($30-$10)/2e3,($39-$19)/1e3,$40-$20}')"; }
d() { p /var/tmp "$1" "$2" --rate 75000 ${3---no-floor}; }
big() { L=/var/tmp/l; T=target/release/twinsite; env $1 $T lab up --dir $L --detach >/dev/null; s=$(grep ' vda ' /proc/diskstats); echo "$1 $($T --lab $L bench --size 1MiB --depth 32 --reads 0 --volume-skew 0 --block-skew 0 --volume-size 16GiB --journal-rate 2000 --journal-reads 0 --no-floor --warm-up 2s --duration 5s --read-back 200 --allow-errors --json 2>/dev/null | jq -c '[.totals.mirror[]|[.class,(.bytes_per_second/1e6|round),(.latency_us|.p50,.p99|round)]]') $(echo $s $(grep ' vda ' /proc/diskstats) | awk '{print int(($30-$10)/2e3) "MB"}')"; $T lab down --dir $L >/dev/null; rm -r $L; }
case $n in
1) big X_PLACE=0; big X_PLACE=1; big X_PLACE=0; big X_PLACE=1;;
2) RATES=20000,70000 DURATION=5s timeout 200 scripts/bench-aged /var/tmp 2>&1 | tail -c 1800;;
3) d X_OLD=1 "" ""; d X_OLD=0 ""; d X_OLD=0 "--lanes 1"; d X_OLD=1 ""; d X_OLD=0 "";;
4) for o in 0 1 0; do p /dev/shm X_OLD=$o "" --rate 150000 --no-floor; done;;
esac
exit 0
