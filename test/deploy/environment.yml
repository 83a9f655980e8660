channels: [conda-forge]
dependencies:
  - bubblewrap=0.11.1
  - etcd=3.4.16
  - kubernetes-helm=4.2.0
  - kubernetes-server=1.34.3
  - flask=3.1.3
  - flask-cors=6.0.2
  - moto=5.1.22
  - openssl=3.6.5
  - prometheus=2.34.0
  - python=3.14.8
  - pyyaml=6.0.3
  - skopeo=1.22.0
  - terraform=1.15.5
  - terraform-provider-aws=6.46.0
