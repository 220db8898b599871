# Three nodes. Fill in IMAGE, BUCKET and REGION, and create the secret `varve`, as docs/operations.md describes.
# Clients connect to varve://CLUSTER_ID@varve-0.varve.NAMESPACE.svc:7400,... and `varve status` prints the id.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: varve
---
apiVersion: v1
kind: Service
metadata:
  name: varve
spec:
  clusterIP: None
  # A node becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: varve}
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 8400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: varve
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: varve}
---
# Nodes hold no data. A StatefulSet gives them the DNS names that their certificate covers.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: varve
spec:
  serviceName: varve
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: varve}
  template:
    metadata:
      labels: {app.kubernetes.io/name: varve}
    spec:
      serviceAccountName: varve
      automountServiceAccountToken: false
      # A service named varve-node would otherwise add VARVE_NODE_ variables, which a node refuses.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: varve}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: varve}
      containers:
        - name: node
          image: IMAGE
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: VARVE_NODE_STORE, value: "s3://BUCKET/varve?region=REGION"}
            - {name: VARVE_NODE_LISTEN, value: "0.0.0.0:7400"}
            - {name: VARVE_NODE_ADVERTISE, value: "$(POD_NAME).varve.$(POD_NAMESPACE).svc:7400"}
            - {name: VARVE_NODE_LOG_FORMAT, value: "json"}
            - {name: VARVE_NODE_TLS_CERT, value: "/etc/varve/node.crt"}
            - {name: VARVE_NODE_TLS_KEY, value: "/etc/varve/node.key"}
            - {name: VARVE_NODE_TLS_CA, value: "/etc/varve/ca.crt"}
            - {name: VARVE_NODE_GRANTS_FILE, value: "/etc/varve/grants.json"}
            - {name: VARVE_NODE_NODE_TOKEN_FILE, value: "/etc/varve/node.token"}
            # Without a CPU limit, the JVM would count the host's cores. A replaced pod keeps its name and changes its address.
            - name: VARVE_JAVA_OPTS
              value: >-
                -Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:ActiveProcessorCount=4
                -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1
          envFrom:
            - secretRef: {name: varve-store, optional: true}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 8400}
          # CPU throttling would delay the answers to probes, and cause takeovers.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            periodSeconds: 2
            failureThreshold: 90
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/varve, readOnly: true}
            # zstd and TLS unpack their native libraries here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: varve, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
