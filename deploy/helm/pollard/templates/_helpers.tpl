{{/* The orderers and nodes, as a JSON array. Each has a StatefulSet, a Service and a Secret with the name "object". */}}
{{- define "pollard.members" -}}
{{- $members := list }}
{{- range $group := list (dict "role" "orderer" "count" 5 "port" 7410) (dict "role" "node" "count" .Values.nodes.count "port" 7420) }}
{{- range $index := until (int $group.count) }}
{{- $name := printf "%s-%d" $group.role (add1 $index) }}
{{- $zone := index $.Values.zones (mod $index (len $.Values.zones)) }}
{{- $members = append $members (dict "role" $group.role "name" $name "object" (printf "%s-%s" $.Release.Name $name) "zone" $zone "port" $group.port) }}
{{- end }}
{{- end }}
{{- toJson $members }}
{{- end }}

{{/* Takes the release's name and a component. Selectors use these labels, so they must never change. */}}
{{- define "pollard.labels" -}}
app.kubernetes.io/name: pollard
app.kubernetes.io/instance: {{ index . 0 | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* The fields that all pods have. */}}
{{- define "pollard.podDefaults" -}}
enableServiceLinks: false
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The fields that all containers have. */}}
{{- define "pollard.containerDefaults" -}}
image: {{ .Values.image | quote }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The pod fields of orderers, nodes and provers. Takes the root context and the role's values. */}}
{{- define "pollard.processPodDefaults" -}}
{{ include "pollard.podDefaults" (index . 0) }}
automountServiceAccountToken: false
# It covers a node's handover.
terminationGracePeriodSeconds: 35
{{- with (index . 1).tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "pollard.probes" -}}
# A node on an empty volume downloads the opening balances before it listens.
startupProbe:
  httpGet: {path: /healthz, port: monitoring, scheme: HTTPS}
  periodSeconds: 2
  failureThreshold: 1800
livenessProbe:
  httpGet: {path: /healthz, port: monitoring, scheme: HTTPS}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: monitoring, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 2
{{- end }}

{{/* The environment and mounts of an orderer's or a node's container. Takes the root context and whether it uses the location. */}}
{{- define "pollard.memberAccess" -}}
{{- $history := (index . 0).Values.history }}
{{- $usesLocation := index . 1 -}}
volumeMounts:
  - {name: config, mountPath: /config, readOnly: true}
  - {name: data, mountPath: /data}
  {{- if and $usesLocation $history.claimName }}
  - {name: history, mountPath: {{ $history.location | quote }}}
  {{- end }}
{{- if and $usesLocation $history.credentialsSecret }}
envFrom:
  - secretRef: {name: {{ $history.credentialsSecret | quote }}}
{{- end }}
{{- end }}
