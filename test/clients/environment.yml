channels: [conda-forge]
dependencies:
  - django=6.0
  - nodejs=26
  - redis-py=7.4
  - valkey-server=9.1
