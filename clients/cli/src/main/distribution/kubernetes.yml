# A cluster in three zones, with TLS and API keys. See docs/operations/kubernetes.md.
apiVersion: v1
kind: Service
metadata:
  name: quillstone-nodes
spec:
  clusterIP: None
  # No pod is ready until it has found its peers.
  publishNotReadyAddresses: true
  selector: {app: quillstone}
  ports:
    - {name: nodes, port: 9500}
---
apiVersion: v1
kind: Service
metadata:
  name: quillstone
spec:
  selector: {app: quillstone}
  ports:
    - {name: https, port: 9400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quillstone
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: quillstone}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quillstone
spec:
  serviceName: quillstone-nodes
  # Add more only once the cluster is green: these three found it, and must be in three zones.
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: quillstone}
  template:
    metadata:
      labels: {app: quillstone}
    spec:
      # A pod that gets no leave in 900 s is stopped all the same, and needs the rest to stop cleanly.
      terminationGracePeriodSeconds: 960
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: quillstone}
      containers:
        - name: node
          image: quillstone:0.7.0
          command: ["/opt/quillstone/bin/kubernetes", "start", "--shards=12"]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          resources:
            requests: {cpu: 4, memory: 16Gi}
            # Without a limit, the node would size its threads for all the cores of its host.
            limits: {cpu: 4, memory: 16Gi}
          # There is no liveness probe: a node that cannot go on exits, and a slow one must not be killed.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 9400, path: /}
            periodSeconds: 2
            timeoutSeconds: 3
          lifecycle:
            preStop:
              exec:
                command: ["/opt/quillstone/bin/kubernetes", "may-stop"]
          volumeMounts:
            - {name: data, mountPath: /var/lib/quillstone}
            - {name: credentials, mountPath: /etc/quillstone, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: quillstone, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
