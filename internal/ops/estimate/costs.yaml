# What `spotkv plan` reckons with. Save this, change it, and pass it as --costs. What you leave out keeps its value here.

# Dollars an hour. These are assumed prices for AWS's us-east-1, with spot 63% off. Your list replaces this one.
machines:
  - {name: m6gd.large, cores: 2, disk_gb: 118, spot: 0.033, on_demand: 0.0904}
  - {name: m6gd.xlarge, cores: 4, disk_gb: 237, spot: 0.067, on_demand: 0.181}
  - {name: m6gd.2xlarge, cores: 8, disk_gb: 474, spot: 0.134, on_demand: 0.362}
  - {name: i4g.large, cores: 2, disk_gb: 468, spot: 0.057, on_demand: 0.154}
  - {name: i4g.xlarge, cores: 4, disk_gb: 937, spot: 0.114, on_demand: 0.309}
  - {name: i4g.2xlarge, cores: 8, disk_gb: 1875, spot: 0.229, on_demand: 0.618}

# Dollars for a GB between zones, both ends together. Google takes 0.01, and Azure nothing.
zone_gb: 0.02
# The share of the spot machines that is taken back in a month.
lost_a_month: 0.1

# What one operation costs, as measured with 70% reads and values of about 1 KB, on lightly loaded nodes.
# Busier nodes batch more, and take less.
operation:
  # Microseconds of CPU: on all spot nodes together, on the on-demand node, and in the gateway.
  spot_us: 620
  on_demand_us: 60
  gateway_us: 200
  zone_bytes: 1530
