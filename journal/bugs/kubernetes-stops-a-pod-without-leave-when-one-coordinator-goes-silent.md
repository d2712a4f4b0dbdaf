# The hook of Kubernetes ended without leave when a coordinator went silent

**Found by** a tester, a model. The case is `kubernetes-stops-a-pod-without-leave-when-one-coordinator-goes-silent`.

It failed after 30 s, and the kubelet stops a pod however its hook ends.

**Cause.** `may-stop` asked again only after a status, and the hook ran it once.

**Fix.** `may-stop` asks again after no answer, and the hook runs it again after any failure until its time is up.

**Test.** `MayStopCommandTest` and `KubernetesTest`.

**Cost.** A pod whose key is revoked waits the whole 15 minutes.
