apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  type: LoadBalancer
  # Keeps the players' addresses on load balancers that forward packets.
  externalTrafficPolicy: Local
  selector: {app: subspace, role: gateway}
  ports:
    - {name: client, port: 7400}
    - {name: websocket, port: 7403}
---
# A gateway joins when its pod starts and leaves when it stops, so scale this at will.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: subspace, role: gateway}
  template:
    metadata:
      labels: {app: subspace, role: gateway}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: subspace, role: gateway}
      containers:
        - name: node
          image: subspace
          envFrom:
            - configMapRef: {name: node}
          env:
            - {name: SUBSPACE__GATEWAY_ONLY, value: "true"}
            - name: SUBSPACE__ADVERTISE_HOST
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {cpu: "4", memory: 4Gi}
          # The load balancer must have dropped the pod before its players reconnect.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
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
            failureThreshold: 30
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
        - name: data
          emptyDir: {}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: subspace, role: gateway}
