#!/bin/bash
# trace.sh ROWS [options]
export JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
rows=$1; shift
mkdir -p /var/tmp/cutover-trace; rm -f /var/tmp/cutover-trace/*; w=$(mktemp)
jq '.namespaceCount=7|.gatewayCount=2|.repositories[0].count=3000|.repositories[3].count=300|.repositories[1].count=40|.repositories[2].count=20|.volumes[0].count=20|.volumes[1].count=200|.traffic+={pushRate:700,sourceFraction:0.4,pushSize:{"0":"400B","0.5":"1.5KiB","0.9":"6KiB","0.99":"64KiB","1":"512KiB"},probeCount:12,warmupSeconds:12,referenceSeconds:3}' bench/workloads/training.json >$w
c=$(ls $PWD/target/builds/*/*-server.aot 2>/dev/null | head -1)
export MOVER_NODE_JAVA_OPTIONS="-Xms768m"
[ -z "$c" ] || MOVER_NODE_JAVA_OPTIONS+=" -XX:AOTCache=$c -XX:+UnlockExperimentalVMOptions -XX:+AOTCompileEagerly -XX:+UnlockDiagnosticVMOptions -XX:+SkipTier2IfPossible -Dmover.trainedClasses=${c%.aot}.classes"
${MOVER:-bin/mover} bench drain --tls --workload $w "$@" >$w.log 2>&1
grep -E "^(Cutover|Verdict|RESULT|Push|Probe)|rror" $w.log | cut -c1-150 | head -6; python3 bench/trace.py $rows; rm $w*
