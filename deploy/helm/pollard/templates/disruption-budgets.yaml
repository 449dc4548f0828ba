{{- /* Orderers and nodes share a budget, since an orderer's recovery may need every node. */}}
{{- range $suffix, $components := dict "members" (list "orderer" "node") "provers" (list "prover") }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $suffix }}
  labels:
    {{- include "pollard.labels" (list $.Release.Name $suffix) | nindent 4 }}
spec:
  {{- if eq $suffix "members" }}
  # maxUnavailable would not count a StatefulSet whose only pod is absent.
  minAvailable: {{ sub (include "pollard.members" $ | fromJsonArray | len) 1 }}
  {{- else }}
  maxUnavailable: 1
  {{- end }}
  selector:
    matchLabels: {app.kubernetes.io/name: pollard, app.kubernetes.io/instance: {{ $.Release.Name | quote }}}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: {{ toJson $components }}}
{{- end }}
