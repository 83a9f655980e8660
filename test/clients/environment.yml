channels: [conda-forge]
dependencies:
  - celery=5.6.3
  - channels=4.3.2
  - croniter=6.2.2
  - django=6.0.3
  - kombu=5.6.2
  - limits=5.8.0
  - msgpack-python=1.1.2
  - nodejs=26.10.0
  - python=3.13.15
  - redis-py=7.4.0
  - ruby=3.4.8
  - valkey-server=9.1.0
