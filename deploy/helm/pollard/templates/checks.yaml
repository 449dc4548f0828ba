{{- /* The rules that values.schema.json cannot state with a clear message. */}}
{{- $history := .Values.history }}
{{- if gt (len .Release.Name) 40 }}
{{- fail (printf "the release name has %d characters, expected at most 40" (len .Release.Name)) }}
{{- end }}
{{- if ne (hasPrefix "/" $history.location) (ne $history.claimName "") }}
{{- fail "history.claimName must be set if history.location is a directory, and only then" }}
{{- end }}
{{- if and (hasPrefix "s3://" $history.location) (not (or $history.credentialsSecret $history.serviceAccountName)) }}
{{- fail "an s3:// history.location needs history.credentialsSecret or history.serviceAccountName" }}
{{- end }}
{{- if lt (int .Values.nodes.count) (int .Values.shardReplicas) }}
{{- fail (printf "nodes.count is %v, expected at least shardReplicas, which is %v" .Values.nodes.count .Values.shardReplicas) }}
{{- end }}
{{- with .Values.provers }}
{{- if and .autoscaling.enabled (gt (int .autoscaling.minCount) (int .count)) }}
{{- fail (printf "provers.autoscaling.minCount is %v, expected at most provers.count, which is %v" .autoscaling.minCount .count) }}
{{- end }}
{{- end }}
