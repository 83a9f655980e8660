locals {
  pools = { for pair in setproduct(var.spot_types, range(3)) : "${pair[0]}-${pair[1]}" => { type = pair[0], subnet = var.subnet_ids[pair[1]] } }
}

# The seeds' addresses outlive their machines.
resource "aws_network_interface" "seed" {
  count           = var.on_demand.count
  subnet_id       = element(var.subnet_ids, count.index)
  security_groups = [aws_security_group.machines.id]
}

resource "aws_instance" "seed" {
  count                = var.on_demand.count
  ami                  = var.image_id
  instance_type        = var.on_demand.type
  iam_instance_profile = aws_iam_instance_profile.machine["node"].name
  key_name             = var.ssh.key_name
  user_data_base64     = local.boot.seed
  tags                 = { Name = "${var.name}-seed-${count.index}" }
  primary_network_interface {
    network_interface_id = aws_network_interface.seed[count.index].id
  }
  metadata_options {
    http_tokens = "required"
  }
  # A change would erase all their disks at once. Apply it to one at a time, with -replace.
  lifecycle {
    ignore_changes = [ami, instance_type, key_name, user_data_base64]
  }
}

resource "aws_launch_template" "spot" {
  for_each               = var.spot_types
  name_prefix            = "${var.name}-spot-"
  image_id               = var.image_id
  instance_type          = each.key
  vpc_security_group_ids = [aws_security_group.machines.id]
  key_name               = var.ssh.key_name
  user_data              = local.boot.spot
  iam_instance_profile {
    name = aws_iam_instance_profile.machine["node"].name
  }
  instance_market_options {
    market_type = "spot"
    spot_options {
      instance_interruption_behavior = "terminate"
    }
  }
  metadata_options {
    http_tokens = "required"
  }
}

# There is no instance refresh, which would go on in all pools at once. A change reaches only new machines.
resource "aws_autoscaling_group" "pool" {
  for_each            = local.pools
  name                = "${var.name}-${each.key}"
  vpc_zone_identifier = [each.value.subnet]
  min_size            = var.machines_per_pool
  max_size            = 3 * var.machines_per_pool
  health_check_type   = "EC2"
  capacity_rebalance  = false
  # A pool may have no capacity today.
  wait_for_capacity_timeout = "0"
  launch_template {
    id      = aws_launch_template.spot[each.value.type].id
    version = "$Latest"
  }
  # A machine that is scaled in takes this for its notice.
  initial_lifecycle_hook {
    name                 = "empty-the-node"
    lifecycle_transition = "autoscaling:EC2_INSTANCE_TERMINATING"
    heartbeat_timeout    = 150
    default_result       = "CONTINUE"
  }
  tag {
    key                 = "Name"
    value               = "${var.name}-${each.key}"
    propagate_at_launch = true
  }
}

# A type that leaves spot_types takes three pools with it at once, so the plan fails while any of them has a machine.
data "aws_autoscaling_groups" "existing" {}

data "aws_autoscaling_group" "dropped" {
  for_each = setsubtract(
    [for group in data.aws_autoscaling_groups.existing.names : group if can(regex("^${var.name}-[a-z0-9]+[.][a-z0-9-]+-[0-2]$", group))],
    [for pool in keys(local.pools) : "${var.name}-${pool}"],
  )
  name = each.key
  lifecycle {
    postcondition {
      condition     = self.desired_capacity == 0
      error_message = "This would destroy ${each.key} with its data. Add any new types first. Then run spotkv drain on its machines, and scale it to 0."
    }
  }
}

output "seeds" {
  description = "For --seed."
  value       = local.common.seed
}

output "founding_command" {
  description = "Run this once, on any seed."
  value       = "sudo -u spotkv spotkv init --config /etc/spotkv/spotkv.yaml --machines ${var.on_demand.count + length(local.pools) * var.machines_per_pool}"
}

output "security_group_id" {
  description = "Give it to machines that run Go clients, backups or an operator's commands."
  value       = aws_security_group.machines.id
}
