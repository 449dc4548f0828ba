{{- if .Values.printTopology }}
replicas: {{ .Values.shardReplicas }}
{{- range $role := list "orderer" "node" }}
{{ $role }}s:
  {{- range include "pollard.members" $ | fromJsonArray }}
  {{- if eq .role $role }}
  - {name: {{ .name }}, host: {{ .object }}.{{ $.Release.Namespace }}.svc, zone: {{ .zone | quote }}}
  {{- end }}
  {{- end }}
{{- end }}
provers:
  {{- $set := printf "%s-prover" .Release.Name }}
  {{- range $index := until (int .Values.provers.count) }}
  {{- $isSpare := and $.Values.provers.autoscaling.enabled (ge $index (int $.Values.provers.autoscaling.minCount)) }}
  - {name: prover-{{ add1 $index }}, host: {{ $set }}-{{ add1 $index }}.{{ $set }}.{{ $.Release.Namespace }}.svc{{ if $isSpare }}, stopped: true{{ end }}}
  {{- end }}
{{- end }}
