# One machine runs `spotkv backup --every`. Only its role may use the bucket: it signs the nodes' requests for them.

locals {
  # Empty without backups.
  backups       = { for backups in var.backups[*] : "backup" => backups }
  backup_prefix = coalesce(try(var.backups.prefix, null), var.name)
  backup_flags = flatten([for backups in values(local.backups) : [
    "--to=s3://${backups.bucket}/${local.backup_prefix}", "--every=${backups.every}", "--keep=${backups.keep}",
    "--s3-machine-role", "--s3-region=${local.region}", "--http=0.0.0.0:7001",
    [for flag, path in local.http_tls : "--${flag}=${path}"],
    [for key in backups.kms_key_arn[*] : ["--s3-encryption=aws:kms", "--s3-kms-key=${key}"]],
    backups.flags,
  ]])
}

resource "aws_iam_role_policy" "backups" {
  for_each = local.backups
  role     = aws_iam_role.machine[each.key].name
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = concat([
      # Without this right on the whole bucket, S3 answers 403 for a file that does not exist.
      { Effect = "Allow", Action = ["s3:ListBucket"], Resource = "${local.arn}:s3:::${each.value.bucket}" },
      {
        Effect   = "Allow", Action = ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"],
        Resource = "${local.arn}:s3:::${each.value.bucket}/${local.backup_prefix}/*"
      },
    ], [for key in each.value.kms_key_arn[*] : { Effect = "Allow", Action = ["kms:GenerateDataKey", "kms:Decrypt"], Resource = key }])
  })
}

resource "aws_launch_template" "backups" {
  for_each               = local.backups
  name_prefix            = "${var.name}-backup-"
  image_id               = var.image_id
  instance_type          = each.value.type
  vpc_security_group_ids = [aws_security_group.machines.id]
  key_name               = var.ssh.key_name
  user_data              = local.boot[each.key]
  iam_instance_profile {
    name = aws_iam_instance_profile.machine[each.key].name
  }
  metadata_options {
    http_tokens = "required"
  }
}

resource "aws_autoscaling_group" "backups" {
  for_each            = local.backups
  name                = "${var.name}-backups"
  vpc_zone_identifier = var.subnet_ids
  min_size            = 1
  max_size            = 1
  launch_template {
    id      = aws_launch_template.backups[each.key].id
    version = aws_launch_template.backups[each.key].latest_version
  }
  # The machine holds nothing, so a change replaces it.
  instance_refresh {
    strategy = "Rolling"
    preferences {
      min_healthy_percentage = 0
    }
  }
  tag {
    key                 = "Name"
    value               = "${var.name}-backup"
    propagate_at_launch = true
  }
  depends_on = [aws_iam_role_policy.backups]
}
