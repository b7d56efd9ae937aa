# Three nodes in the namespace "tenure". See docs/deployment.md.
apiVersion: v1
kind: Service
metadata: { name: nodes, namespace: tenure }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others by name.
  publishNotReadyAddresses: true
  selector: { app: tenure }
  ports:
    - { name: cluster, port: 7400 }
    - { name: https, port: 7401 }
---
# For HTTPS callers, who must reach only ready nodes.
apiVersion: v1
kind: Service
metadata: { name: api, namespace: tenure }
spec:
  selector: { app: tenure }
  ports:
    - { name: https, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: tenure, namespace: tenure }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: tenure } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: tenure, namespace: tenure }
spec:
  serviceName: nodes
  replicas: 3
  # No node is ready alone, at the founding or after a power loss.
  podManagementPolicy: Parallel
  # A RollingUpdate of parallel pods deletes one even while another is down, and ignores the
  # disruption budget, so a shard could lose its majority. docs/deployment.md has the restart.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: tenure } }
  template:
    metadata: { labels: { app: tenure } }
    spec:
      terminationGracePeriodSeconds: 20
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: tenure } } }
      containers:
        - name: node
          image: registry.example.com/tenure-application:1
          args:
            - node
            - --address=$(POD_NAME).nodes.tenure.svc:7400
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7401
            - --seeds=tenure-0.nodes.tenure.svc:7400,tenure-1.nodes.tenure.svc:7400,tenure-2.nodes.tenure.svc:7400
            - --initial-nodes=3
            - --app=/opt/tenure/application.jar
            # A subdirectory, since the volume's root belongs to another user and may hold lost+found.
            - --data=/var/lib/tenure/data
            - --credentials=/etc/tenure/secrets
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          ports:
            - { name: cluster, containerPort: 7400 }
            - { name: https, containerPort: 7401 }
          # The node sizes its heap and its loops by the limits. Equal requests and whole CPUs let
          # the kubelet's static CPU manager policy assign cores, which avoids throttling.
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { cpu: "4", memory: 8Gi }
          startupProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 60
          livenessProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 6
          securityContext: { allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tenure }
            - { name: secrets, mountPath: /etc/tenure/secrets, readOnly: true }
      volumes:
        - name: secrets
          secret: { secretName: tenure, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 50Gi } }
