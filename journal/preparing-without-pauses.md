# Preparing without pauses

## Regrouping
