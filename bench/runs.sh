export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n
logs(){ cat $1/{gate,ns}*.log | cut -d' ' -f3- | sed -E 's/[0-9a-f]{16,}/X/g; s/[0-9]+/N/g' | cut -c1-110 | sort | uniq -c | sort -rn | head -4; }
case $n in
0) taskset -c 0-10 unshare -n -m bench/overload.py --cores 2 --logs /tmp/l1 >/tmp/o1 2>&1 &
   taskset -c 11-23 unshare -n -m bench/overload.py --cores 4 --logs /tmp/l2 >/tmp/o2 2>&1 &
   taskset -c 24-31 unshare -n -m bench/failover.py --faults stop,stop,stop,disk,stop,stop,stop,disk --warmup 25 >/tmp/f1 2>&1; wait; cat /tmp/o1; logs /tmp/l1;;
1) cat /tmp/o2; logs /tmp/l2;;
2) cat /tmp/f1;;
3) bench/trace.sh 5;;
4) taskset -c 0-11 bench/trace.sh 5;;
esac
