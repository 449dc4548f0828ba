{{- /* One StatefulSet for each orderer and node: only so can a pod have its own Secret and zone. */}}
{{- range include "pollard.members" . | fromJsonArray }}
{{- $isNode := eq .role "node" }}
{{- $values := ternary $.Values.nodes $.Values.orderers $isNode }}
{{- $usesLocation := or $isNode $.Values.orderers.bootstrap }}
{{- $roleLabels := include "pollard.labels" (list $.Release.Name .role) | fromYaml }}
{{- $labels := merge (dict "pollard/process" .name) $roleLabels }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .object }}
  labels: {{ toJson $labels }}
spec:
  # A process becomes ready only through its peers, and hands over to them while it terminates.
  publishNotReadyAddresses: true
  selector: {{ toJson $labels }}
  ports:
    - {name: peer, port: {{ .port }}}
    - {name: monitoring, port: {{ add .port 1 }}}
    {{- if $isNode }}
    - {name: api, port: {{ add .port 2 }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .object }}
  labels: {{ toJson $labels }}
spec:
  replicas: 1
  serviceName: {{ .object }}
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
      {{- include "pollard.processPodDefaults" (list $ $values) | nindent 6 }}
      {{- if and $usesLocation $.Values.history.serviceAccountName }}
      serviceAccountName: {{ $.Values.history.serviceAccountName | quote }}
      {{- end }}
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" .zone) $values.nodeSelector | toJson }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{ toJson $roleLabels }}
      {{- if and (not $isNode) $usesLocation }}
      initContainers:
        - name: bootstrap
          args: [bootstrap, --config, /config, --data-dir, /data/pollard]
          resources: {{ toJson $values.resources }}
          {{- include "pollard.containerDefaults" $ | nindent 10 }}
          {{- include "pollard.memberAccess" (list $ true) | nindent 10 }}
      {{- end }}
      containers:
        - name: {{ .role }}
          args: [{{ .role }}, --config, /config, --data-dir, /data/pollard{{ if $isNode }}, --balances-from, {{ $.Values.history.location | quote }}{{ end }}]
          ports:
            - {name: peer, containerPort: {{ .port }}}
            - {name: monitoring, containerPort: {{ add .port 1 }}}
            {{- if $isNode }}
            - {name: api, containerPort: {{ add .port 2 }}}
            {{- end }}
          resources: {{ toJson $values.resources }}
          {{- include "pollard.containerDefaults" $ | nindent 10 }}
          {{- include "pollard.memberAccess" (list $ $isNode) | nindent 10 }}
          {{- include "pollard.probes" $ | nindent 10 }}
      volumes:
        - name: config
          secret: {secretName: {{ .object }}, defaultMode: 288} # 0440
        {{- if and $usesLocation $.Values.history.claimName }}
        - name: history
          persistentVolumeClaim: {claimName: {{ $.Values.history.claimName | quote }}}
        {{- end }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage.size }}}
{{- end }}
