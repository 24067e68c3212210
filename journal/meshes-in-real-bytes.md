# Meshes in real bytes

To be measured.
