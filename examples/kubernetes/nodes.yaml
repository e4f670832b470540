# The nodes of a cluster that lives in a bucket, from the image of the Containerfile.
#
#   qshard cluster init --store s3://BUCKET/PREFIX
#   kubectl create secret generic qshard --from-file=cluster.toml
#   kubectl apply -f nodes.yaml
#
# Give the pods their right to the bucket through a service account. Clients must reach the pods.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: qshard
spec:
  replicas: 8
  selector:
    matchLabels: {app: qshard}
  template:
    metadata:
      labels: {app: qshard}
    spec:
      terminationGracePeriodSeconds: 30 # The same as --notice.
      securityContext: {runAsUser: 1000, fsGroup: 1000}
      containers:
        - name: node
          image: qshard
          args:
            - node
            - --cluster=/etc/qshard/cluster.toml
            - --data-folder=/data
            - --advertise=$(POD_IP)
            - --notice=30
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources:
            limits: {cpu: "16", memory: 64Gi}
          volumeMounts:
            - {name: file, mountPath: /etc/qshard, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: file, secret: {secretName: qshard, defaultMode: 288}} # 0440
        - {name: data, emptyDir: {}}
