{{- $name := printf "%s-rollout" .Release.Name }}
{{- $labels := include "pollard.labels" (list .Release.Name "rollout") | fromYaml }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  {{- $pods := list }}
  {{- range include "pollard.members" . | fromJsonArray }}
  {{- $pods = append $pods (printf "%s-0" .object) }}
  {{- end }}
  {{- range until (int .Values.provers.count) }}
  {{- $pods = append $pods (printf "%s-prover-%d" $.Release.Name (add1 .)) }}
  {{- end }}
  - {apiGroups: [""], resources: [pods], verbs: [delete], resourceNames: {{ toJson $pods }}}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create], resourceNames: {{ toJson $pods }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace | quote }}}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
  annotations:
    helm.sh/hook: post-upgrade,post-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      {{- include "pollard.podDefaults" . | nindent 6 }}
      restartPolicy: Never
      serviceAccountName: {{ $name }}
      {{- with .Values.nodes.nodeSelector }}
      nodeSelector: {{ toJson . }}
      {{- end }}
      {{- with .Values.nodes.tolerations }}
      tolerations: {{ toJson . }}
      {{- end }}
      containers:
        - name: rollout
          args:
            - roll-out
            - --selector
            - app.kubernetes.io/name=pollard,app.kubernetes.io/instance={{ .Release.Name }}
            - --service-account-dir
            - /var/run/secrets/kubernetes.io/serviceaccount
            - --client-config
            - /config/client.json
            - --step-timeout
            - {{ .Values.rollout.stepTimeout }}
          resources: {{ toJson .Values.rollout.resources }}
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
          {{- include "pollard.containerDefaults" . | nindent 10 }}
      volumes:
        - name: config
          secret: {secretName: {{ .Release.Name }}-status, defaultMode: 288} # 0440
