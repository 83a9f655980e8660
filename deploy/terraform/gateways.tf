resource "aws_launch_template" "gateway" {
  name_prefix            = "${var.name}-gateway-"
  image_id               = var.image_id
  instance_type          = var.gateways.type
  vpc_security_group_ids = [aws_security_group.machines.id]
  key_name               = var.ssh.key_name
  user_data              = local.boot.gateway
  iam_instance_profile {
    name = aws_iam_instance_profile.machine["gateway"].name
  }
  metadata_options {
    http_tokens = "required"
  }
}

resource "aws_autoscaling_group" "gateways" {
  name                = "${var.name}-gateways"
  vpc_zone_identifier = var.subnet_ids
  min_size            = var.gateways.count
  max_size            = 3 * var.gateways.count
  target_group_arns   = [aws_lb_target_group.gateways.arn]
  # A gateway is unready while the cluster is down, which a new one would not mend.
  health_check_type = "EC2"
  launch_template {
    id      = aws_launch_template.gateway.id
    version = "$Latest"
  }
  tag {
    key                 = "Name"
    value               = "${var.name}-gateway"
    propagate_at_launch = true
  }
}

resource "aws_lb" "gateways" {
  name                             = var.name
  load_balancer_type               = "network"
  internal                         = true
  subnets                          = var.subnet_ids
  security_groups                  = [aws_security_group.machines.id]
  dns_record_client_routing_policy = "availability_zone_affinity"
  # Traffic between zones is paid for. But with under two gateways in each, a death would leave a zone's clients with none.
  enable_cross_zone_load_balancing = var.gateways.count < 6
}

resource "aws_lb_target_group" "gateways" {
  name                 = var.name
  vpc_id               = data.aws_subnet.first.vpc_id
  protocol             = "TCP"
  port                 = 6379
  deregistration_delay = 30
  health_check {
    protocol = var.tls ? "HTTPS" : "HTTP"
    port     = 7001
    path     = "/readyz"
    interval = 10
  }
  # As for the security group.
  lifecycle {
    ignore_changes = [vpc_id]
  }
}

resource "aws_lb_listener" "gateways" {
  load_balancer_arn = aws_lb.gateways.arn
  protocol          = "TCP"
  port              = 6379
  default_action {
    type             = "forward"
    target_group_arn = aws_lb_target_group.gateways.arn
  }
}

output "address" {
  description = "Where clients connect."
  value       = "${aws_lb.gateways.dns_name}:6379"
}
