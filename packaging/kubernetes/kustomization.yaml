# docs/orchestrators.md has the steps. The names of the nodes contain the namespace.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: subspace
resources:
  - data.yaml
  - gateway.yaml
  - init.yaml
images:
  - name: subspace
    newTag: 0.4.0
configMapGenerator:
  # Overrides of node.toml for all nodes. A change restarts them one by one.
  - name: node
    literals:
      - SUBSPACE__LOG_FORMAT=json
      # Players reach only the load balancer, under this name, and only over TCP.
      - SUBSPACE__CLIENT__ADVERTISE=play.example.com:7400
      - SUBSPACE__CLIENT__REDIRECT_PLAYERS=false
      - SUBSPACE__CLIENT__DATAGRAMS=false
