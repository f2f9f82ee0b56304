# Build the image from the repository's root: docker build -f deploy/Dockerfile -t keelhaul .
# docs/operating.md says how to run the image.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY client client
COPY deploy deploy
COPY internal internal
COPY promise promise
RUN CGO_ENABLED=1 go build -trimpath -o /keelhaul ./cmd/keelhaul

FROM debian:bookworm-slim
RUN useradd --system --uid 999 keelhaul && install -d -o keelhaul /var/lib/keelhaul /var/lib/keelhaul-anchors
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /keelhaul /usr/local/bin/keelhaul
USER keelhaul
VOLUME /var/lib/keelhaul
# The anchors reveal a data directory that has gone back. Give them a named volume, and leave it out of every backup.
ENV KEELHAUL_ANCHORS=/var/lib/keelhaul-anchors
VOLUME /var/lib/keelhaul-anchors
ENTRYPOINT ["keelhaul"]
