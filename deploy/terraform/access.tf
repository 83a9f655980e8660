data "aws_subnet" "first" {
  id = local.subnets[0]
}

data "aws_partition" "here" {}
data "aws_region" "here" {}
data "aws_caller_identity" "here" {}

locals {
  arn    = "arn:${data.aws_partition.here.partition}"
  region = data.aws_region.here.region
  # Each role of a machine may read only its own.
  node_secrets = concat(["cluster.secret", "http.password"], [for path in values(local.http_tls) : basename(path)])
  secrets = merge({
    node    = local.node_secrets
    gateway = concat(["gateway.secret", "http.password", "users.acl"], [for path in values(merge(local.http_tls, local.client_tls)) : basename(path)])
  }, { for role in keys(local.backups) : role => local.node_secrets })
}

resource "aws_security_group" "machines" {
  name_prefix = "${var.name}-"
  vpc_id      = data.aws_subnet.first.vpc_id
  dynamic "ingress" {
    for_each = ["tcp", "udp"]
    content {
      protocol  = ingress.value
      from_port = 7000
      to_port   = 7000
      self      = true
    }
  }
  dynamic "ingress" {
    for_each = { 6379 = var.client_cidrs, 7001 = distinct(concat(var.ssh.cidrs, var.monitoring_cidrs)) }
    content {
      protocol    = "tcp"
      from_port   = ingress.key
      to_port     = ingress.key
      cidr_blocks = ingress.value
      self        = true # the load balancer
    }
  }
  ingress {
    protocol    = "tcp"
    from_port   = 22
    to_port     = 22
    cidr_blocks = var.ssh.cidrs
  }
  egress {
    protocol    = "-1"
    from_port   = 0
    to_port     = 0
    cidr_blocks = ["0.0.0.0/0"]
  }
  # Under a caller's depends_on, a plan may not know the VPC, and would replace the group.
  lifecycle {
    ignore_changes = [vpc_id]
  }
}

resource "aws_iam_role" "machine" {
  for_each    = local.secrets
  name_prefix = "${var.name}-${each.key}-"
  assume_role_policy = jsonencode({
    Version   = "2012-10-17"
    Statement = [{ Effect = "Allow", Action = "sts:AssumeRole", Principal = { Service = "ec2.amazonaws.com" } }]
  })
}

resource "aws_iam_role_policy" "machine" {
  for_each = local.secrets
  role     = aws_iam_role.machine[each.key].name
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [
      { Effect = "Allow", Action = "s3:GetObject", Resource = ["${local.arn}:s3:::${var.package.bucket}/${var.package.key}"] },
      {
        Effect   = "Allow", Action = "secretsmanager:GetSecretValue",
        Resource = [for file in each.value : "${local.arn}:secretsmanager:${local.region}:${data.aws_caller_identity.here.account_id}:secret:${var.name}/${file}-??????"]
      },
    ]
  })
}

resource "aws_iam_instance_profile" "machine" {
  for_each    = local.secrets
  name_prefix = "${var.name}-${each.key}-"
  role        = aws_iam_role_policy.machine[each.key].role
}
