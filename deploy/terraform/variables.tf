terraform {
  required_version = ">= 1.7"
  required_providers {
    aws = { source = "hashicorp/aws", version = "~> 6.46" }
  }
}

variable "name" {
  description = "Starts the name of every resource. The secrets are NAME/cluster.secret, NAME/gateway.secret, NAME/http.password and NAME/users.acl in Secrets Manager."
  type        = string
  default     = "spotkv"
  validation {
    condition     = can(regex("^[a-z][a-z0-9-]{0,23}$", var.name))
    error_message = "The name must be up to 24 small letters, digits and hyphens, and start with a letter."
  }
}

variable "subnet_ids" {
  description = "Three private subnets of one VPC, each in another zone, in any order. They must reach S3 and Secrets Manager."
  type        = list(string)
  validation {
    condition     = length(distinct(var.subnet_ids)) == 3
    error_message = "Give three subnets."
  }
}

variable "image_id" {
  description = "A Debian or Ubuntu AMI with cloud-init and the aws command, for the processor of all the types below."
  type        = string
}

variable "package" {
  description = "Where in S3 you put the Debian package that deploy/package built."
  type        = object({ bucket = string, key = string })
}

variable "ssh" {
  description = "The key pair and the addresses by which operators log in."
  type        = object({ key_name = string, cidrs = list(string) })
}

variable "client_cidrs" {
  description = "Who may reach the gateways."
  type        = list(string)
}

variable "monitoring_cidrs" {
  description = "Who may reach the HTTP port of every machine, besides the operators."
  type        = list(string)
  default     = []
}

variable "spot_types" {
  description = "Types with local NVMe. Each makes a pool in each zone."
  type        = set(string)
  default     = ["m6gd.large", "m7gd.large", "r6gd.large"]
  validation {
    condition     = length(var.spot_types) >= 2
    error_message = "A cluster needs six pools, so give two types or more."
  }
}

variable "machines_per_pool" {
  description = "The least size of each pool. It may be scaled up to three times that."
  type        = number
  default     = 2
  validation {
    condition     = var.machines_per_pool >= 1
    error_message = "A pool needs a machine."
  }
}

variable "on_demand" {
  description = "The seeds, which hold the anchors. Their type needs local NVMe, and is also that of the on-demand machines that the autoscaler buys."
  type        = object({ count = optional(number, 5), type = optional(string, "m6gd.large") })
  default     = {}
  validation {
    condition     = var.on_demand.count >= 2
    error_message = "A cluster needs two on-demand machines or more."
  }
}

variable "tls" {
  description = "Whether the clients' port and the HTTP port have TLS, by the secrets tls.crt, tls.key, http.crt and http.key. Without it, passwords and data cross the network in the clear."
  type        = bool
  nullable    = false
}

variable "gateways" {
  description = "On-demand machines behind an internal load balancer."
  type        = object({ count = optional(number, 3), type = optional(string, "m6g.large") })
  default     = {}
}

variable "node_settings" {
  description = "Flags of spotkv node. They are added to memory-mb = 3072 and link-mbit = 750, which suit the default types. A null leaves a flag out."
  type        = map(string)
  default     = {}
  nullable    = false
}

variable "backups" {
  description = "A bucket of yours, to which a small on-demand machine adds a backup at intervals. It keeps the newest ones. The flags are further ones of spotkv backup."
  type = object({
    bucket      = string
    prefix      = optional(string)
    every       = optional(string, "6h")
    keep        = optional(number, 28)
    kms_key_arn = optional(string)
    type        = optional(string, "t4g.medium")
    flags       = optional(list(string), [])
  })
  default = null
  validation {
    condition     = var.backups == null || try(can(regex("^[1-9][0-9]*[mh]$", var.backups.every)) && var.backups.keep >= 1, false)
    error_message = "Give every as minutes or hours, such as 30m or 6h, and keep at least 1."
  }
  validation {
    condition     = try(var.backups.prefix, null) == null || can(regex("^[A-Za-z0-9_-][A-Za-z0-9_.-]*(/[A-Za-z0-9_-][A-Za-z0-9_.-]*)*$", var.backups.prefix))
    error_message = "A prefix is names of letters, digits, dots, hyphens and underscores, with slashes only between them."
  }
}
