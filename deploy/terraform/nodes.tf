# The seeds and the pools hold the data on their own disks, so Terraform never deletes or moves one. An operator deletes
# it first, as docs/deploying.md describes, and then the plan that drops it passes.

locals {
  # Only a new seed or pool goes by this order. One that exists stays in its subnet.
  subnets = sort(var.subnet_ids)
  # The on-demand pools stay empty until spotkv autoscale needs them, for a lost seed or for dry spot pools.
  pools = merge(
    { for pair in setproduct(var.spot_types, range(3)) : "${pair[0]}-${pair[1]}" => { market = "spot", type = pair[0], subnet = local.subnets[pair[1]] } },
    { for zone in range(3) : "on-demand-${zone}" => { market = "on-demand", type = var.on_demand.type, subnet = local.subnets[zone] } },
  )
  # A pool may have no capacity today, so the founding waits for only this many.
  founding_pools = max(5, 2 * length(var.spot_types))
}

# The seeds' addresses outlive their machines.
resource "aws_network_interface" "seed" {
  count           = var.on_demand.count
  subnet_id       = element(local.subnets, count.index)
  security_groups = [aws_security_group.machines.id]
  lifecycle {
    ignore_changes = [subnet_id]
    postcondition {
      condition     = contains(var.subnet_ids, self.subnet_id)
      error_message = "A seed is in ${self.subnet_id}, which subnet_ids no longer has. A cluster cannot move to other subnets: restore a backup into a new one."
    }
  }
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
  # prevent_destroy does not hold once the module's call is renamed or removed. Then AWS refuses to end the seeds,
  # and Terraform destroys nothing that they depend on, which is everything.
  disable_api_termination = true
  depends_on              = [aws_autoscaling_group.pool, aws_autoscaling_group.gateways, aws_autoscaling_group.backups, aws_lb_listener.gateways]
  lifecycle {
    prevent_destroy = true
    # These would erase the disk, so they reach only a new machine.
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

resource "aws_launch_template" "on_demand" {
  name_prefix            = "${var.name}-on-demand-"
  image_id               = var.image_id
  instance_type          = var.on_demand.type
  vpc_security_group_ids = [aws_security_group.machines.id]
  key_name               = var.ssh.key_name
  user_data              = local.boot.on_demand
  iam_instance_profile {
    name = aws_iam_instance_profile.machine["node"].name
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
  min_size            = each.value.market == "spot" ? var.machines_per_pool : 0
  max_size            = 3 * var.machines_per_pool
  health_check_type   = "EC2"
  capacity_rebalance  = false
  # A pool may have no capacity today.
  wait_for_capacity_timeout = "0"
  launch_template {
    id      = each.value.market == "spot" ? aws_launch_template.spot[each.value.type].id : aws_launch_template.on_demand.id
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
  # spotkv autoscale manages only the groups with this tag.
  tag {
    key                 = "spotkv-market"
    value               = each.value.market
    propagate_at_launch = false
  }
  # It tells them by this from the groups of a cluster whose name starts in the same way.
  tag {
    key                 = "spotkv-cluster"
    value               = var.name
    propagate_at_launch = false
  }
  lifecycle {
    prevent_destroy = true
    ignore_changes  = [vpc_zone_identifier]
    postcondition {
      condition     = length(setsubtract(self.vpc_zone_identifier, var.subnet_ids)) == 0
      error_message = "${self.name} is in a subnet that subnet_ids no longer has. A cluster cannot move to other subnets: restore a backup into a new one."
    }
    postcondition {
      condition     = coalesce(self.desired_capacity, 0) <= self.max_size
      error_message = "This would cut ${self.name} to ${self.max_size} machines at once, with their data. Lower machines_per_pool by less, and drain the surplus first."
    }
  }
}

output "seeds" {
  description = "For --seed."
  value       = local.common.seed
}

output "founding_command" {
  description = "Run this once, on any seed."
  value       = "sudo -u spotkv spotkv init --config /etc/spotkv/spotkv.yaml --machines ${var.on_demand.count + local.founding_pools * var.machines_per_pool}"
}

output "security_group_id" {
  description = "Give it to machines that run Go clients, backups or an operator's commands."
  value       = aws_security_group.machines.id
}
