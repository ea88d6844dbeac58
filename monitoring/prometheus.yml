# docs/deployment.md says which files go beside this one, and makes targets.json from the cluster file.
# The alerts need the job's name and each target's `node` and `site`, since a node that is down cannot say which it is.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: meridian
    scheme: https
    tls_config:
      ca_file: ca.pem
      # A member that owns no account, so that this key can move and read no money.
      cert_file: 65535.pem
      key_file: 65535.key
    file_sd_configs:
      - files: [targets.json]
