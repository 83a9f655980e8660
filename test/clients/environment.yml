channels: [conda-forge]
dependencies:
  - celery=5.6
  - channels=4.3
  - croniter
  - django=6.0
  - limits=5.8
  - msgpack-python=1.1
  - nodejs=26
  - redis-py=7.4
  - ruby=3.4
  - valkey-server=9.1
