apiVersion: v1
kind: Service
metadata:
  name: {{ include "termflow.name" . }}-nodes
  labels:
    {{- include "termflow.selectorLabels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node needs its peers to become ready, and a draining worker still serves them.
  publishNotReadyAddresses: true
  selector:
    {{- include "termflow.selectorLabels" . | nindent 4 }}
  ports:
    - {name: health, port: 7480, targetPort: health}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "termflow.name" . | quote }}
  labels:
    {{- include "termflow.selectorLabels" . | nindent 4 }}
  {{- with .Values.service.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "termflow.selectorLabels" . | nindent 4 }}
    app.kubernetes.io/component: frontend
  ports:
    - {name: sql, port: 4566, targetPort: sql}
    - {name: dashboard, port: 8443, targetPort: dashboard}
