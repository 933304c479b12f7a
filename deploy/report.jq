# The figures of one run, from its result, its timeline and the coordinators' state before and after.
def tenths: . * 10 | round / 10;
def column(width): tostring | " " * (width - length) + .;
def row: map(column(8)) | join("");

def stage_row($attempts):
  .id as $stage
  | [$attempts[] | select(.stage == $stage and .started_millis >= 0)] as $started
  | [$started[] | select(.state | IN("finished", "redone"))] as $done
  | ([$done[] | .left_slot_millis - .started_millis] | sort) as $millis
  | select($done != [])
  | ([.id, .tasks, ($started | length)]
     + ([([$started[].started_millis] | min), ([$done[].ended_millis] | max), ($millis | add),
         $millis[$millis | length / 2 | floor], $millis[-1]] | map(. / 1000 | tenths))
     | row) + "  " + .name[:48];

def cpu_seconds:
  [$after[] as $now | $before[] | select(.id == $now.id and .pid == $now.pid)
   | "\(.id) \($now.cpu_seconds - .cpu_seconds | tenths)"] | sort | join(", ");

($timeline[] | (["stage", "tasks", "tries", "from", "to", "work", "median", "longest"] | row),
  ([.attempts[] | {stage: .[0], started_millis: .[4], ended_millis: .[5], state: .[6],
                    left_slot_millis: (if (.[9] // -1) < 0 then .[5] else .[9] end)}] as $attempts
   | .stages[] | stage_row($attempts))),
"Coordinators' CPU seconds: \(cpu_seconds)",
"\(.input_rows) rows, \(.shuffled_bytes / 1e9 | tenths) GB shuffled, \(.tasks) tasks, \(.attempts) attempts, "
  + "\(.task_seconds | round) task seconds (\(.redone_seconds | round) redone, \(.speculative_seconds | round) speculative)",
"\(.key): \(.state) in \(.seconds | tenths) s \(.error // "")"
