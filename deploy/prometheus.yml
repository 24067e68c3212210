rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hocket
    scrape_interval: 15s
    scheme: https
    tls_config: # from `hocket issue user prometheus --out DIR`
      ca_file: user-prometheus/ca.pem
      cert_file: user-prometheus/credentials/user-prometheus.pem
      key_file: user-prometheus/credentials/user-prometheus.pem
    static_configs:
      - targets: [head1:7460, head2:7460, head3:7460]
