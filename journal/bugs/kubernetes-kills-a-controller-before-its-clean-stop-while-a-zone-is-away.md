# Kubernetes would have killed a controller before its clean stop

**Found by** a tester, a model. The case is `kubernetes-kills-a-controller-before-its-clean-stop-while-a-zone-is-away`.

With one pod away, a second got no leave, and then 2 s between SIGTERM and SIGKILL. After its restart it waited for the absent one.

**Cause.** The hook waited for an hour, which used up the pod's grace period.

**Fix.** The hook ends after 900 s, and the grace period is 960 s. By reading, the same files also had no limit on cores, no way to trust two authorities, and no names by which a client in another namespace could call each pod. They have those now. None of it has run on Kubernetes.

**Test.** `KubernetesTest`.

**Cost.** None.
