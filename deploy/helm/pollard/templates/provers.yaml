{{- $name := printf "%s-prover" .Release.Name }}
{{- $values := .Values.provers }}
{{- $labels := include "pollard.labels" (list .Release.Name "prover") | fromYaml }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ toJson $labels }}
  ports:
    - {name: peer, port: 7430}
    - {name: monitoring, port: 7431}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  {{- if not $values.autoscaling.enabled }}
  replicas: {{ $values.count }}
  {{- end }}
  ordinals: {start: 1}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  # The Job in rollout.yaml restarts the pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
      {{- with $values.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      {{- include "pollard.processPodDefaults" (list . $values) | nindent 6 }}
      {{- with $values.nodeSelector }}
      nodeSelector: {{ toJson . }}
      {{- end }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $labels }}
      containers:
        - name: prover
          args: [prover, --config, "/config/$(POD_NAME)", --workers, {{ $values.workers | quote }}]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: peer, containerPort: 7430}
            - {name: monitoring, containerPort: 7431}
          resources: {{ merge (deepCopy $values.resources) (dict "requests" (dict "cpu" $values.workers)) | toJson }}
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
          {{- include "pollard.containerDefaults" . | nindent 10 }}
          {{- include "pollard.probes" . | nindent 10 }}
      volumes:
        # The pods of one StatefulSet share their volumes. A subPath would hide the other provers' keys, but miss renewed certificates.
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              {{- range $index := until (int $values.count) }}
              {{- $pod := printf "%s-%d" $name (add1 $index) }}
              - secret:
                  name: {{ $pod }}
                  items:
                    {{- range list "process.yaml" "genesis.pb" "ca.pem" "identity.pem" "prover-key.pem" }}
                    - {key: {{ . }}, path: {{ $pod }}/{{ . }}}
                    {{- end }}
              {{- end }}
{{- if $values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ $values.autoscaling.minCount }}
  maxReplicas: {{ $values.count }}
  metrics:
    # The autoscaler sums the nodes' series. The target keeps a quarter of the workers free.
    - type: External
      external:
        metric: {name: pollard_dispatcher_required_workers}
        target: {type: AverageValue, averageValue: {{ mul $values.workers 750 }}m}
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 600
      policies:
        - {type: Pods, value: 1, periodSeconds: 30}
{{- end }}
