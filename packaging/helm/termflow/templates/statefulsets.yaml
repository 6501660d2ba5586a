{{- range $role := list "coordinator" "log" "worker" "frontend" }}
{{- $values := get $.Values $role }}
{{- $name := printf "%s-%s" (include "termflow.name" $) $role }}
{{- $isFrontend := eq $role "frontend" }}
{{- $isRaftMember := has $role (list "coordinator" "log") }}
{{- $drainSeconds := int (default 0 $values.drainTimeoutSeconds) }}
{{- /* The JVM needs memory besides its heap, for code, stacks, buffers and the collector. */}}
{{- $limitMiB := add $values.memoryMiB (div $values.memoryMiB 8) 384 }}
{{- if $isRaftMember }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- $installedCount := int (get .metadata.annotations "termflow.io/member-count") }}
{{- if ne $installedCount (int $values.replicas) }}
{{- fail (printf "%s.replicas is %d, but the installed cluster has %d; the chart cannot change the members of a Raft group" $role (int $values.replicas) $installedCount) }}
{{- end }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels:
    {{- include "termflow.selectorLabels" $ | nindent 4 }}
    app.kubernetes.io/component: {{ $role }}
  {{- if $isRaftMember }}
  annotations:
    termflow.io/member-count: {{ int $values.replicas | quote }}
  {{- end }}
spec:
  serviceName: {{ include "termflow.name" $ }}-nodes
  replicas: {{ int $values.replicas }}
  # No member of a group is ready before the others have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "termflow.selectorLabels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
  template:
    metadata:
      labels:
        {{- include "termflow.selectorLabels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $role }}
      {{- with $values.podAnnotations }}
      annotations: {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add $drainSeconds 30 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      {{- with $.Values.image.pullSecrets }}
      imagePullSecrets:
        {{- range . }}
        - name: {{ quote . }}
        {{- end }}
      {{- end }}
      {{- with $values.nodeSelector }}
      nodeSelector: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with $values.tolerations }}
      tolerations: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- if $.Values.requireSeparateMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "termflow.selectorLabels" $ | nindent 18 }}
                  app.kubernetes.io/component: {{ $role }}
      {{- end }}
      containers:
        - name: termflow
          image: {{ printf "%s:%s" $.Values.image.repository (default $.Chart.AppVersion $.Values.image.tag) | quote }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          args:
            - node
            - --role={{ $role }}
            - --node-id=$(POD_NAME)
            - --cluster-id={{ $.Release.Namespace }}.{{ include "termflow.name" $ }}
            - --host-id=$(MACHINE_NAME)
            # The node restricts its directory to its owner, which the volume's root must not be.
            - --data-dir=/var/lib/termflow/node
            - --credentials=/run/termflow/credentials
            - --memory={{ int $values.memoryMiB }}MB
            - --listen=0.0.0.0:{{ include "termflow.nodePort" $role }}
            - --advertise-host=$(POD_NAME).{{ include "termflow.podDomain" $ }}
            - --health-listen=0.0.0.0:7480
            - --coordinators={{ include "termflow.addresses" (list $ "coordinator") }}
            {{- if eq $role "log" }}
            - --log-servers={{ include "termflow.addresses" (list $ "log") }}
            {{- end }}
            {{- if not $isRaftMember }}
            - --drain-timeout={{ $drainSeconds }}
            {{- end }}
            {{- if $isFrontend }}
            - --sql-listen=0.0.0.0:4566
            - --http-listen=0.0.0.0:8443
            {{- if $values.allowPlaintextClients }}
            - --allow-plaintext-clients
            {{- end }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: MACHINE_NAME
              valueFrom:
                fieldRef:
                  fieldPath: spec.nodeName
            - name: TERMFLOW_JAVA_OPTIONS
              value: {{ quote $values.javaOptions }}
            {{- range $connector, $_ := $values.connectionSecrets }}
            - name: TERMFLOW_{{ upper $connector }}_DIRECTORY
              value: /run/termflow/{{ $connector }}
            {{- end }}
          ports:
            - name: node
              containerPort: {{ include "termflow.nodePort" $role }}
            {{- if $isRaftMember }}
            - name: raft
              containerPort: {{ add1 (include "termflow.nodePort" $role) }}
            {{- end }}
            - name: health
              containerPort: 7480
            {{- if $isFrontend }}
            - name: sql
              containerPort: 4566
            - name: dashboard
              containerPort: 8443
            {{- end }}
          startupProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          # The cluster routes around a stalled node in seconds, so a restart is not urgent.
          livenessProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 30
          readinessProbe:
            httpGet: {path: /readyz, port: health}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 3
          {{- if $isFrontend }}
          # The Service must stop sending clients before the frontend refuses them.
          lifecycle:
            preStop:
              sleep:
                seconds: 5
          {{- end }}
          resources:
            requests:
              cpu: {{ quote $values.cpu }}
              memory: {{ $limitMiB }}Mi
            limits:
              memory: {{ $limitMiB }}Mi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /var/lib/termflow}
            - {name: credentials, mountPath: /run/termflow/credentials, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- range $connector, $_ := $values.connectionSecrets }}
            - {name: {{ $connector }}, mountPath: /run/termflow/{{ $connector }}, readOnly: true}
            {{- end }}
      volumes:
        - name: tmp
          emptyDir: {}
        {{- if $isFrontend }}
        - name: data
          emptyDir: {}
        {{- end }}
        {{- range $connector, $secretName := $values.connectionSecrets }}
        - name: {{ $connector }}
          secret:
            secretName: {{ quote $secretName }}
            defaultMode: 288 # 0440
        {{- end }}
        - name: credentials
          secret:
            secretName: {{ quote $.Values.credentialsSecret }}
            defaultMode: 288 # 0440
            items:
              {{- $files := list "node.key" "node.crt" "node-trust.crt" }}
              {{- if $isFrontend }}
              {{- $files = concat $files (list "sql.key" "sql.crt" "administrator.verifier") }}
              {{- end }}
              {{- range $files }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
  {{- if not $isFrontend }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ quote $values.storage }}
  {{- end }}
{{- end }}
