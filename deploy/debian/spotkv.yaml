# Each key is a flag: see `spotkv node --help` and `spotkv gateway --help`.
# Variables in node.env and gateway.env, such as SPOTKV_ADVERTISE, override this file.

# The user spotkv must be able to read the files named here.
#secret-file: /etc/spotkv/cluster.secret
#http-password-file: /etc/spotkv/http.password
# Off loopback, each port needs a certificate, unless passwords may cross the network in the clear.
#allow-plaintext: true
#seed: [10.0.0.1:7000, 10.0.0.2:7000]
log-format: json

node:
  dir: /var/lib/spotkv/data
  listen: 127.0.0.1:7000
  http: 127.0.0.1:7001
  # Whose metadata service gives the notices: aws, gcp or azure. The node does not start until you choose.
  # With none, only SIGTERM gives notice, and you must give the pool and zone.
  cloud: choose-one
  #pool: m7gd.large/use1-az1
  #zone: use1-az1
  # Keep this under three fifths of the machine's memory: an overloaded node can take a quarter more.
  #memory-mb: 1024
  # The time that a stop gives the node to empty itself. Raise the unit's TimeoutStopSec with it.
  #term-notice: 30s

gateway:
  listen: 127.0.0.1:6379
  http: 127.0.0.1:7002
