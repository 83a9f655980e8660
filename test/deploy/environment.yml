channels: [conda-forge]
dependencies:
  - bubblewrap
  - etcd
  - kubernetes-helm=4.2.0
  - kubernetes-server=1.34.3
  - flask
  - flask-cors
  - moto=5.1.22
  - openssl
  - prometheus=2.34.0
  - pyyaml
  - skopeo=1.22.0
  - terraform=1.15.5
  - terraform-provider-aws=6.46.0
