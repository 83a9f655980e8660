# These only plan, since a test could not destroy the seeds afterwards. test/deploy/module_edits.py applies the module.
mock_provider "aws" {
  override_during = plan
  mock_resource "aws_network_interface" {
    defaults = { private_ip = "10.0.0.9" }
  }
  mock_resource "aws_launch_template" {
    defaults = { id = "lt-0123456789abcdef0" }
  }
  mock_resource "aws_lb" {
    defaults = { arn = "arn:aws:elasticloadbalancing:us-east-1:111122223333:loadbalancer/net/spotkv/1" }
  }
  mock_resource "aws_lb_target_group" {
    defaults = { arn = "arn:aws:elasticloadbalancing:us-east-1:111122223333:targetgroup/spotkv/1" }
  }
}

variables {
  subnet_ids   = ["subnet-a", "subnet-b", "subnet-c"]
  image_id     = "ami-1"
  package      = { bucket = "packages", key = "spotkv.deb" }
  ssh          = { key_name = "operators", cidrs = ["10.0.9.0/24"] }
  client_cidrs = ["10.0.0.0/16"]
  tls          = true
}

run "defaults" {
  command = plan
  assert {
    condition     = length([for pool in aws_autoscaling_group.pool : pool if pool.min_size == 2]) == 9 && endswith(output.founding_command, "--machines 17")
    error_message = "There should be nine pools of two and five seeds, and the founding should do without three pools."
  }
  assert {
    condition     = alltrue(aws_instance.seed[*].disable_api_termination)
    error_message = "AWS itself must refuse to end a seed."
  }
  assert {
    condition     = aws_lb.gateways.enable_cross_zone_load_balancing
    error_message = "With one gateway in a zone, its clients need those of the others."
  }
  assert {
    condition     = !strcontains("${aws_iam_role_policy.machine["gateway"].policy}${base64decode(aws_launch_template.gateway.user_data)}", "cluster.secret")
    error_message = "Gateways must not get the cluster's secret."
  }
  assert {
    condition     = strcontains(base64decode(aws_instance.seed[0].user_data_base64), "ON_DEMAND=true") && strcontains(base64decode(aws_launch_template.spot["m6gd.large"].user_data), "ON_DEMAND=false")
    error_message = "The seeds are on demand, and spot machines are not."
  }
  assert {
    condition = [0, 0, 0] == [for pool in aws_autoscaling_group.pool : pool.min_size
    if contains([for tag in pool.tag : "${tag.key}=${tag.value}"], "spotkv-market=on-demand")]
    error_message = "The autoscaler needs an on-demand group in each zone, which costs nothing until then."
  }
  assert {
    condition     = alltrue([for words in ["ON_DEMAND=true", "poweroff"] : strcontains(base64decode(aws_launch_template.on_demand.user_data), words)])
    error_message = "A stand-in is on demand, and its group replaces it if its boot fails."
  }
  assert {
    condition     = !strcontains(base64decode(aws_instance.seed[0].user_data_base64), "poweroff")
    error_message = "A seed whose boot fails must keep trying."
  }
  assert {
    condition     = strcontains(base64decode(aws_launch_template.spot["m6gd.large"].user_data), "SPOTKV_NAME=")
    error_message = "A fence needs a name that is not an address."
  }
  assert {
    condition     = [for rule in aws_security_group.machines.ingress : rule.from_port if try(contains(rule.cidr_blocks, "10.0.0.0/16"), false)] == [6379]
    error_message = "Clients reach only the gateways' port."
  }
}

run "tls" {
  command = plan
  assert {
    condition = alltrue([for file in ["tls.key", "tls.crt", "http.key", "http.crt"] :
    strcontains(base64decode(aws_launch_template.gateway.user_data), "/etc/spotkv/${file}") && strcontains(aws_iam_role_policy.machine["gateway"].policy, file)])
    error_message = "A gateway needs TLS on both ports."
  }
  assert {
    condition     = strcontains(base64decode(aws_instance.seed[0].user_data_base64), "http-tls-key") && !strcontains(aws_iam_role_policy.machine["node"].policy, "tls.key")
    error_message = "A node needs the HTTP port's key, and no other."
  }
  assert {
    condition     = aws_lb_target_group.gateways.health_check[0].protocol == "HTTPS"
    error_message = "The load balancer must probe over TLS."
  }
}

run "plaintext" {
  command = plan
  variables {
    tls = false
  }
  assert {
    condition     = !strcontains(base64decode(aws_launch_template.gateway.user_data), ".crt") && aws_lb_target_group.gateways.health_check[0].protocol == "HTTP"
    error_message = "Without TLS, no certificate is needed."
  }
  assert {
    condition     = alltrue([for role in ["node", "gateway"] : local.settings[role][role]["allow-plaintext"] == "true"])
    error_message = "Without TLS, the programs must be told that plaintext is wanted."
  }
}

run "one_more_setting" {
  command = plan
  variables {
    node_settings = { mtu = 9001, link-mbit = null }
  }
  assert {
    condition     = local.node_settings == { memory-mb = "3072", mtu = "9001" }
    error_message = "A default stays, unless it is set to null."
  }
}

run "backups" {
  command = plan
  variables {
    backups = { bucket = "shop", kms_key_arn = "the-key" }
  }
  assert {
    condition = alltrue([for words in ["--to=s3://shop/spotkv --every=6h --keep=28", "--s3-kms-key=the-key", "--http-tls-key=", "--now spotkv-backup"] :
    strcontains(base64decode(aws_launch_template.backups["backup"].user_data), words)])
    error_message = "The machine should take encrypted backups, and serve its metrics over TLS."
  }
  assert {
    condition     = strcontains(aws_iam_role_policy.backups["backup"].policy, "shop/spotkv/*") && !strcontains(aws_iam_role_policy.machine["node"].policy, "shop")
    error_message = "Only that machine may use the bucket."
  }
}

run "too_few_pools" {
  command = plan
  variables {
    spot_types = ["m6gd.large"]
  }
  expect_failures = [var.spot_types]
}
