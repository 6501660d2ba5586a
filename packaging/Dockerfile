# Build it in an unpacked archive; see docs/kubernetes.md:
#   docker build -f packaging/Dockerfile -t termflow .
FROM eclipse-temurin:25-jdk
COPY LICENSE /opt/termflow/LICENSE
COPY lib /opt/termflow/lib
COPY bin /opt/termflow/bin
ENV PATH=/opt/termflow/bin:$PATH
USER 10001:10001
ENTRYPOINT ["/opt/termflow/bin/termflow"]
CMD ["--help"]
