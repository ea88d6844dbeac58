# docs/deployment.md lists the files that belong beside this one, and shows how to generate targets.json.
# The alerts rely on the job's name, and on each target's labels `node` and `site`. Those labels are set in
# targets.json, because a node that is down cannot report them itself.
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
      # This member owns no account, so its key can neither move money nor read a balance.
      cert_file: 65535.pem
      key_file: 65535.key
    file_sd_configs:
      - files: [targets.json]
