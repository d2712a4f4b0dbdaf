# Sourced by the scripts beside it. Builds the simulation, and sets home, jdk, java and classpath.
home=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
jdk=$("$home/bin/find-jdk")
"$home/bin/build" -q -Dquick -pl verify/simulation -am compile dependency:build-classpath \
  -DincludeScope=runtime -Dmdep.outputFile=target/classpath >&2
classpath=$home/verify/simulation/target/classes:$(<"$home/verify/simulation/target/classpath")
java=("$jdk/bin/java" -XX:+UseParallelGC -XX:ParallelGCThreads=2 -Xmn1g -Xmx4g)
