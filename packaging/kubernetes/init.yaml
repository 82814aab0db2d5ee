# Founds the cluster once all three data nodes answer. On a founded cluster it changes nothing.
apiVersion: batch/v1
kind: Job
metadata:
  name: init
spec:
  backoffLimit: 20
  # A Job cannot be changed, so it is deleted before the next `kubectl apply`.
  ttlSecondsAfterFinished: 60
  template:
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: subspace
          args:
            - cluster
            - init
            - --cluster=/run/secrets/operator
            - --url=https://data-1.data.subspace.svc:7402
            - --url=https://data-2.data.subspace.svc:7402
            - --url=https://data-3.data.subspace.svc:7402
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: operator, mountPath: /run/secrets/operator, readOnly: true}
      volumes:
        - name: operator
          secret: {secretName: operator, defaultMode: 0440}
