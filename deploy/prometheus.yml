# Write targets.json beside this file with: keelhaul targets --config DIR
# For the certificates that keelhaul init made, start Prometheus with SSL_CERT_FILE=DIR/gateways.crt. Unlike a
# ca_file, that leaves the authorities in /etc/ssl/certs trusted too.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keelhaul
    file_sd_configs:
      - files: [targets.json]
