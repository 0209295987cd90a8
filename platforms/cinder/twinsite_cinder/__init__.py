"""An OpenStack Cinder driver for twinsite."""
