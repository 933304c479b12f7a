CREATE TABLE public.invoices (
    n bigint,
    run_key text
);
CREATE TABLE public.lines (
    n bigint,
    run_key text
);
CREATE TABLE public.reckon_deliveries (
    run_key text NOT NULL,
    table_name text NOT NULL,
    run_id text NOT NULL,
    row_count bigint NOT NULL,
    replaces text[] NOT NULL,
    old_rows text,
    deleted_by text,
    delivered_at timestamp with time zone DEFAULT now() NOT NULL
);
COPY public.invoices (n, run_key) FROM stdin;
0	mon-b
1	mon-b
0	tue
1	tue
2	tue
0	tue-b
1	tue-b
2	tue-b
3	tue-b
\.
COPY public.lines (n, run_key) FROM stdin;
0	mon-b
1	mon-b
0	tue
1	tue
2	tue
0	tue-b
1	tue-b
2	tue-b
3	tue-b
\.
COPY public.reckon_deliveries (run_key, table_name, run_id, row_count, replaces, old_rows, deleted_by, delivered_at) FROM stdin;
mon	lines	82bcffd8-3-myq6jegx	1	{}	\N	mon-b	2027-01-10 18:21:55.371203+00
mon	invoices	82bcffd8-3-myq6jegx	1	{}	\N	mon-b	2027-01-10 18:21:55.371203+00
mon-b	invoices	82bcffd8-8-myq6jijz	2	{mon}	delete	\N	2027-01-10 18:22:00.023728+00
mon-b	lines	82bcffd8-8-myq6jijz	2	{mon}	delete	\N	2027-01-10 18:22:00.023728+00
tue	invoices	82bcffd8-13-myq6jmeu	3	{}	\N	\N	2027-01-10 18:22:04.865389+00
tue	lines	82bcffd8-13-myq6jmeu	3	{}	\N	\N	2027-01-10 18:22:04.865389+00
tue-b	invoices	82bcffd8-18-myq6jpkv	4	{tue}	keep	\N	2027-01-10 18:22:09.020884+00
tue-b	lines	82bcffd8-18-myq6jpkv	4	{tue}	keep	\N	2027-01-10 18:22:09.020884+00
\.
ALTER TABLE ONLY public.reckon_deliveries
    ADD CONSTRAINT reckon_deliveries_pkey PRIMARY KEY (run_key, table_name);
