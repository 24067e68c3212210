#!/bin/bash
# A batch script as it is written for Slurm. Submit it with: hocket submit examples/train.sbatch
#SBATCH --job-name=sines
#SBATCH --nodes=2
#SBATCH --ntasks-per-node=1
#SBATCH --gpus-per-node=2
#SBATCH --time=00:10:00

head_node=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n 1)

srun bash -c "torchrun --nnodes=$SLURM_NNODES --nproc-per-node=$SLURM_GPUS_ON_NODE \
    --node-rank=\$SLURM_NODEID --master-addr=$head_node --master-port=$((20000 + SLURM_JOB_ID % 9000)) \
    examples/train.py --steps 30 --batch 64"
