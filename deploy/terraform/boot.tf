locals {
  http_tls   = var.tls ? { http-tls-cert = "/etc/spotkv/http.crt", http-tls-key = "/etc/spotkv/http.key" } : { allow-plaintext = "true" }
  client_tls = var.tls ? { tls-cert = "/etc/spotkv/tls.crt", tls-key = "/etc/spotkv/tls.key" } : {}
  node_settings = {
    for flag, value in merge({ memory-mb = "3072", link-mbit = "750" }, var.node_settings) : flag => value if value != null
  }
  common = {
    seed               = [for seed in aws_network_interface.seed : "${seed.private_ip}:7000"]
    http-password-file = "/etc/spotkv/http.password"
    log-format         = "json"
  }
  settings = {
    node = merge(local.common, {
      secret-file = "/etc/spotkv/cluster.secret"
      node        = merge({ dir = "/var/lib/spotkv/data", listen = "0.0.0.0:7000", http = "0.0.0.0:7001", cloud = "aws" }, local.http_tls, local.node_settings)
    })
    gateway = merge(local.common, {
      secret-file = "/etc/spotkv/gateway.secret"
      gateway     = merge({ listen = "0.0.0.0:6379", http = "0.0.0.0:7001", cloud = "aws", users-file = "/etc/spotkv/users.acl" }, local.http_tls, local.client_tls)
    })
    backup = merge(local.common, { secret-file = "/etc/spotkv/cluster.secret" })
  }
  boot = {
    for kind, role in merge({ spot = "node", on_demand = "node", seed = "node", gateway = "gateway" }, { for role in keys(local.backups) : role => role }) : kind => base64encode(templatefile("${path.module}/boot.sh.tftpl", {
      role     = role, on_demand = contains(["seed", "on_demand"], kind), in_group = kind != "seed",
      settings = yamlencode(local.settings[role]), secrets = local.secrets[role],
      name     = var.name, region = local.region, package = var.package, backup_flags = join(" ", local.backup_flags),
    }))
  }
}
