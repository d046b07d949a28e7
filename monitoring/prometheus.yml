# An example for Prometheus. The rules in alerts.yml depend on the two job names.
# Set http_address in each daemon's configuration to an address that Prometheus can reach.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: remora-placement
    static_configs:
      # List every instance: only the current leader exports the cluster's metrics.
      - targets: ["10.0.0.1:9399", "10.0.0.2:9399", "10.0.0.3:9399"]
  - job_name: remora-node
    static_configs:
      - targets: ["10.0.0.1:9400", "10.0.0.2:9400", "10.0.0.3:9400"]
