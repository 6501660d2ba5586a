apiVersion: v2
name: termflow
description: A distributed streaming SQL engine
type: application
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.30.0-0"
