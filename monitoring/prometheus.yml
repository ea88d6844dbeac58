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
      # An operator with only the role `viewer`. A member's certificate gets no figures of members, backups,
      # cut-offs or verifications, so their alerts would never fire.
      cert_file: prometheus.pem
      key_file: prometheus.key
    file_sd_configs:
      - files: [targets.json]
