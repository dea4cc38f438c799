# An example scrape configuration. `petrel-token` and `petrel-ca.crt` hold the `token` and the
# `ca_certificate` of a read-only operator's credentials file.

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: petrel
    scrape_interval: 30s
    scheme: https
    authorization:
      credentials_file: petrel-token
    tls_config:
      ca_file: petrel-ca.crt
    static_configs:
      - targets: [node-0.example.org:443, node-1.example.org:443, node-2.example.org:443]
