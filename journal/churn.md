# Catching up under churn

An export that has missed deletions now lists the records that are left, and the importer removes the rest.
