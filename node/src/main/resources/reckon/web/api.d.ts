// The parts of the HTTP API that the page reads.

export interface Run {
  key: string;
  state: "queued" | "running" | "committed" | "published" | "failed" | "void" | "missing" | "tried";
  priority: "low" | "normal" | "high";
  yields: number;
  trial: boolean;
  expires?: string;
  findings?: string;
  warning_rows?: Record<string, number>;
  progress: number;
  waiting_for: string | null;
  error?: string;
  output?: string;
  submitted: string;
  deadline?: string;
  expected_finish?: string;
  run_id: string;
  replaces?: string;
  replaced_by?: string;
  stale?: string[];
  unprotected?: string[];
  warnings?: string[];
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

/** The answer, or the text of its failure, or nothing if there is no such thing. */
export type Fetched<T> = T | string | undefined;

export interface RunRecord extends Run {
  submitted_by?: string;
  release?: string;
  file?: string;
  sql?: string;
  time_zone?: string;
  overrides?: string[];
  variables?: Record<string, string>;
  tables?: Record<string, number>;
  series: Record<string, { first: number; last: number }>;
  covers?: string[];
  input?: string;
  mounts?: Record<string, string>;
  exclude?: string[];
  inputs?: { path: string; size: number; version: string }[];
  not_recorded: string[];
}

export interface Comparison {
  before: string;
  after: string;
  equal: boolean;
  notice?: string;
  output: string;
  changed_series: { series: string; before: number; after: number }[];
  tables: {
    table: string;
    rows_before?: number;
    rows_after?: number;
    removed: number;
    added: number;
    columns: string[];
    left_out: string[];
    changed_columns: { column: string; before?: string; after?: string }[];
    rows: { difference: number; values: (string | null)[] }[];
  }[];
}

export interface Token {
  name: string;
  role: string;
  project?: string;
  created: string;
  revoked: boolean;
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

export interface Readiness {
  file: string;
  input: string;
  listed: string;
  files: number;
  prepared_files: number;
  bytes: number;
  prepared_bytes: number;
  stored_bytes: number;
  problems: { path: string; error: string }[];
  unreadable: { path: string; error: string }[];
  waiting_for?: string;
}

export interface Status {
  coordinators: { id: string; address: string; leader: boolean }[];
  workers: Worker[];
  runs: Run[];
  refusals: { key: string; submitted: string; error: string }[];
  prepared: Readiness[];
  series: Record<string, number>;
  warehouse?: { problem?: string; in_step: boolean };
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

export interface Analysis {
  decisions: { revised: boolean; cause: string; outcome: string }[];
  operators: { most_rows: number; rows?: number | null }[];
  stages: { estimated_task_seconds: number; spilled_bytes: number }[];
  edges: (Edge & { partitions: number; estimated_rows: number; rows: number })[];
}

export interface Detail {
  plan: Plan;
  analysis?: Analysis | null;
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
