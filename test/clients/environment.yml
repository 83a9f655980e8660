channels: [conda-forge]
dependencies:
  - django=6.0
  - limits=5.8
  - nodejs=26
  - redis-py=7.4
  - valkey-server=9.1
