# data.subspace.svc resolves to all data nodes, and data-N.data.subspace.svc to node N.
apiVersion: v1
kind: Service
metadata:
  name: data
spec:
  clusterIP: None
  # A node becomes ready only after it has found its peers.
  publishNotReadyAddresses: true
  selector: {app: subspace, role: data}
  ports:
    - {name: peer, port: 7401}
    - {name: admin, port: 7402}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: data
spec:
  serviceName: data
  replicas: 3
  # The ordinal is the node id.
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: subspace, role: data}
  template:
    metadata:
      labels: {app: subspace, role: data}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 30
      # Each pod's name is its `machine`, so no two may share a host.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: subspace, role: data}
      containers:
        - name: node
          image: subspace
          envFrom:
            - configMapRef: {name: node}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: SUBSPACE__NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - {name: SUBSPACE__ADVERTISE_HOST, value: $(POD_NAME).data.subspace.svc}
            # The load balancer sends players to the gateways only.
            - {name: SUBSPACE__SCENE_LOOP_COUNT, value: "1"}
            - {name: SUBSPACE__GATEWAY_LOOP_COUNT, value: "0"}
          resources:
            requests: {cpu: "3", memory: 8Gi}
            limits: {cpu: "3", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: admin, containerPort: 7402}
            - {name: websocket, containerPort: 7403}
          startupProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: configuration, mountPath: /run/secrets/subspace, readOnly: true}
            - {name: data, mountPath: /var/lib/subspace}
      volumes:
        - name: configuration
          secret: {secretName: node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: data
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: subspace, role: data}
