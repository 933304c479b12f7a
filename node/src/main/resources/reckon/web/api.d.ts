// The parts of the HTTP API that the page reads.

export interface Run {
  key: string;
  state: "queued" | "running" | "committed" | "published" | "failed" | "void" | "missing";
  progress: number;
  waiting_for: string | null;
  error?: string;
  output?: string;
  submitted: string;
  deadline?: string;
  expected_finish?: string;
  replaced_by?: string;
  unprotected?: string[];
  retired: boolean;
  seconds: number;
  rounds: number;
  input_files: number;
  input_rows: number;
  shuffled_bytes: number;
  tasks: number;
  attempts: number;
  task_seconds: number;
  redone_seconds: number;
  speculative_seconds: number;
}

export interface Worker {
  id: string;
  machine: string;
  address: string;
  slots: number;
  memory_bytes: number;
  alive: boolean;
  waiting_for?: string;
  attempts: number;
}

export interface Status {
  coordinators: { id: string; address: string; leader: boolean }[];
  workers: Worker[];
  runs: Run[];
  refusals: { key: string; submitted: string; error: string }[];
  series: Record<string, number>;
  warehouse?: { problem?: string };
}

export interface Edge {
  from: number;
  to: number[];
  routing: string;
  keys: string[];
  bytes: number;
  mode: string;
  reason: string;
}

export interface Plan {
  stages: { id: number; name: string; class: string }[];
  edges: Edge[];
  agreements: string[][];
  operators: { step: string; operator: string; class: string; rows: number; tasks: number; how: string }[];
}

export interface Stage {
  id: number;
  name: string;
  tasks: number;
  finished: number;
  running: number;
  redoing: number;
  start_millis: number;
  end_millis: number;
  task_seconds: number;
}

export type AttemptState = "waiting" | "running" | "finished" | "redone" | "overtaken" | "failed" | "lost";

export interface Detail {
  plan: Plan;
  now_millis: number;
  stages: Stage[];
  attempts: [
    stage: number,
    task: number,
    worker: string,
    assigned: number,
    start: number,
    end: number,
    state: AttemptState,
    copy: boolean,
    note: string,
    storing: number,
  ][];
}
