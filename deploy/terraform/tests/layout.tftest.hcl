mock_provider "aws" {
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
  assert {
    condition     = length(aws_autoscaling_group.pool) == 9 && endswith(output.founding_command, "--machines 23")
    error_message = "There should be nine pools of two, and five seeds."
  }
  assert {
    condition     = !strcontains("${aws_iam_role_policy.machine["gateway"].policy}${base64decode(aws_launch_template.gateway.user_data)}", "cluster.secret")
    error_message = "Gateways must not get the cluster's secret."
  }
  assert {
    condition     = strcontains(base64decode(aws_instance.seed[0].user_data_base64), "ON_DEMAND=true") && strcontains(base64decode(aws_launch_template.spot["m6gd.large"].user_data), "ON_DEMAND=false")
    error_message = "Only the seeds are on demand."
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
  variables {
    tls = false
  }
  assert {
    condition     = !strcontains(base64decode(aws_launch_template.gateway.user_data), ".crt") && aws_lb_target_group.gateways.health_check[0].protocol == "HTTP"
    error_message = "Without TLS, no certificate is needed."
  }
}

run "dropping_a_type_with_machines" {
  command = plan
  variables {
    spot_types = ["m6gd.large", "m7gd.large"]
  }
  override_data {
    target = data.aws_autoscaling_groups.existing
    values = { names = ["spotkv-m6gd.large-0", "spotkv-r6gd.large-0"] }
  }
  override_data {
    target = data.aws_autoscaling_group.dropped
    values = { desired_capacity = 2 }
  }
  expect_failures = [data.aws_autoscaling_group.dropped]
}

run "dropping_an_emptied_type" {
  command = plan
  variables {
    spot_types = ["m6gd.large", "m7gd.large"]
  }
  override_data {
    target = data.aws_autoscaling_groups.existing
    values = { names = ["spotkv-gateways", "spotkv-m6gd.large-0", "spotkv-r6gd.large-0", "spotkv-other-r6gd.large-0"] }
  }
  override_data {
    target = data.aws_autoscaling_group.dropped
    values = { desired_capacity = 0 }
  }
  assert {
    condition     = keys(data.aws_autoscaling_group.dropped) == ["spotkv-r6gd.large-0"]
    error_message = "Only this cluster's dropped pools count."
  }
}

run "too_few_pools" {
  command = plan
  variables {
    spot_types = ["m6gd.large"]
  }
  expect_failures = [var.spot_types]
}
