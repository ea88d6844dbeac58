# An example. The alerts need the job's name and each target's `node` and `site`, since a node that is down
# cannot say which it is.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: meridian
    scheme: https
    tls_config:
      ca_file: /etc/meridian/ca.pem
      # A member that owns no account, so that this key can move and read no money.
      cert_file: /etc/meridian/members/65535.pem
      key_file: /etc/meridian/members/65535.key
    static_configs:
      - {targets: ["10.0.1.1:7400"], labels: {node: a1, site: a}}
      - {targets: ["10.0.1.2:7400"], labels: {node: a2, site: a}}
      - {targets: ["10.0.1.3:7400"], labels: {node: a3, site: a}}
      - {targets: ["10.0.2.1:7400"], labels: {node: b1, site: b}}
      - {targets: ["10.0.2.2:7400"], labels: {node: b2, site: b}}
      - {targets: ["10.0.2.3:7400"], labels: {node: b3, site: b}}
      - {targets: ["10.0.3.1:7400"], labels: {node: witness, site: witness}}
