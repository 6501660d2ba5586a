{{/* The prefix of all names. A pod's revision label adds up to 23 characters, and may have 63. */}}
{{- define "termflow.name" -}}
{{- if not (regexMatch "^[a-z]([a-z0-9-]{0,38}[a-z0-9])?$" .Release.Name) -}}
{{- fail (printf "release name %q must start with a letter, and have at most 40 letters, digits and hyphens" .Release.Name) -}}
{{- end -}}
{{- .Release.Name -}}
{{- end -}}

{{- define "termflow.selectorLabels" -}}
app.kubernetes.io/name: termflow
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end -}}

{{/* The domain in which the headless Service names each pod. */}}
{{- define "termflow.podDomain" -}}
{{ include "termflow.name" . }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end -}}

{{/* The port on which a node accepts other nodes. Raft uses the next one. */}}
{{- define "termflow.nodePort" -}}
{{ get (dict "coordinator" 7400 "log" 7410 "worker" 7420 "frontend" 7430) . }}
{{- end -}}

{{/* The advertised addresses of all nodes of a role. Takes a list of the root context and the role. */}}
{{- define "termflow.addresses" -}}
{{- $root := index . 0 -}}
{{- $role := index . 1 -}}
{{- range $index := until (int (get $root.Values $role).replicas) -}}
{{- if $index }},{{ end -}}
{{ include "termflow.name" $root }}-{{ $role }}-{{ $index }}.{{ include "termflow.podDomain" $root }}:{{ include "termflow.nodePort" $role }}
{{- end -}}
{{- end -}}
