# Runs each line of the file `lines`, beside three jobs. Line 7 leaves 7.out, 7.err and 7.code.
submit() { sbatch --parsable --output=/dev/null "$@"; }
show() { squeue --noheader --jobs="$1" --format='%j %K %t %r %l' | sort; }
pairs() { grep -Eo "\b($(tr ' ' '|' <<<"$*"))=[^ ]*" | sort; }
await() {
    local deadline=$((SECONDS + 120))
    until [ "$(eval "$1" | xargs)" = "${*:2}" ]; do
        [ $SECONDS -lt $deadline ] || exit 1
        sleep 0.2
    done
}

running=$(submit -J running -G1 -t 20 --wrap 'exec sleep 999')
held=$(submit -H -J held -t 10 --wrap true)
array=$(submit -H -J array -t 10 -a 1-6 --wrap true)
await 'squeue -h -j $running -o %T' RUNNING
number=0
while IFS= read -r -u3 line; do
    eval "$line" </dev/null >$number.out 2>$number.err 3<&-
    echo $? >$((number++)).code
done 3<lines
