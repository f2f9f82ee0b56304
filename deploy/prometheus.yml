# Write targets.json beside this file with: keelhaul targets --config DIR
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keelhaul
    file_sd_configs:
      - files: [targets.json]
    # Enable the next line if the gateways serve the certificates that keelhaul init --https made.
    # tls_config: {ca_file: ../gateways.crt}
